#include "query/engine.h"

namespace wintrail {

struct QueryEngine::State {
  QueryStatistics statistics;
};

QueryEngine::QueryEngine(NodeEnvironment, ReplicaHost&, QueryOptions) : state_(std::make_unique<State>()) {}

QueryEngine::~QueryEngine() = default;

QueryStatistics QueryEngine::get_statistics() const { return state_->statistics; }

}  // namespace wintrail
