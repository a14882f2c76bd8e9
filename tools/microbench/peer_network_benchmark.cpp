// The CPU cost of the peer network under the traffic of inserts: every node sends bursts of pieces to random writers,
// which answer them all once per part interval. Each node is a thread. See journal/transport.md.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <thread>

#include "cpu_time.h"
#include "rpc/tcp_network.h"
#include "runtime/async.h"

namespace wintrail {
namespace {

struct BenchmarkOptions {
  uint32_t node_count = 3;
  uint32_t writer_count = 60;
  size_t calls_per_second = 40'000;
  size_t burst_size = 10;
  size_t request_bytes = 8192;
  int reply_interval_ms = 1000;
  int unresponsive_timeout_ms = 500;
  int duration_s = 4;
  std::string pem_file;
};

class BenchmarkNode {
 public:
  BenchmarkNode(const BenchmarkOptions& options, const TcpNetworkOptions& network_options)
      : options_(options), network_(make_tcp_network(loop_, network_options)) {
    network_->set_handler(MessageType::kInsertPieces,
                          [this](NodeId, SharedBytes request) { return hold_request(request); });
  }
  ~BenchmarkNode() {
    loop_.stop_loop();
    thread_.join();
    network_->stop_serving();
  }

  uint16_t get_port() const { return network_->get_port(); }
  void start_thread() {
    thread_ = std::thread([this] {
      if (options_.reply_interval_ms > 0) scope_.spawn_task(release_requests());
      scope_.spawn_task(send_bursts());
      loop_.run_loop();
    });
  }

  std::atomic<size_t> reply_count = 0;
  std::atomic<size_t> error_count = 0;

 private:
  Task<Result<ByteSegments>> hold_request(SharedBytes request) {
    WINTRAIL_CHECK(request.size() == options_.request_bytes, "received {} bytes", request.size());
    if (options_.reply_interval_ms > 0) co_await released_.wait_for_notification(kNoDeadline);
    co_return ByteSegments{SharedBytes(std::string(8, 'r'))};
  }

  template <class Function>
  Task<> repeat_periodically(Duration period, Function function) {
    for (TimePoint time = loop_.get_time() + Duration(loop_.draw_random() % period.count());; time += period) {
      co_await sleep_until(loop_, time);
      function();
    }
  }

  Task<> release_requests() {
    return repeat_periodically(options_.reply_interval_ms * 1ms, [this] { released_.notify_all(); });
  }

  Task<> send_bursts() {
    return repeat_periodically(Duration(1s) * options_.burst_size * options_.node_count / options_.calls_per_second,
                               [this] {
                                 for (size_t index = 0; index < options_.burst_size; ++index)
                                   scope_.spawn_task(send_call());
                               });
  }

  Task<> send_call() {
    const NodeId writer(loop_.draw_random() % std::min(options_.writer_count, options_.node_count));
    const auto reply = co_await network_->send_request(writer, MessageType::kInsertPieces, request_, {.timeout = 5s});
    ++(reply ? reply_count : error_count);
  }

  const BenchmarkOptions options_;
  const SharedBytes request_{std::string(options_.request_bytes, 'x')};
  EventLoop loop_;
  Signal released_{loop_};
  std::unique_ptr<TcpNetwork> network_;
  TaskScope scope_;
  std::thread thread_;
};

void run_benchmark(const BenchmarkOptions& options) {
  std::vector<uint16_t> ports;
  TcpNetworkOptions network{
      .listen_address = "127.0.0.1:0",
      .resolve_address = [&](NodeId node) { return fmt::format("127.0.0.1:{}", ports[node.value]); },
      .unresponsive_timeout = options.unresponsive_timeout_ms * 1ms};
  if (!options.pem_file.empty()) network.tls = {options.pem_file, options.pem_file, options.pem_file};
  std::list<BenchmarkNode> nodes;
  for (; network.node.value < options.node_count; ++network.node.value) {
    ports.push_back(nodes.emplace_back(options, network).get_port());
  }
  for (BenchmarkNode& node : nodes) node.start_thread();

  const auto take_sum = [&](std::atomic<size_t> BenchmarkNode::* counter) {
    size_t sum = 0;
    for (BenchmarkNode& node : nodes) sum += (node.*counter).exchange(0);
    return sum;
  };
  std::this_thread::sleep_for(1s + options.node_count * 50ms);  // Connections open.
  take_sum(&BenchmarkNode::reply_count);
  const double start = read_cpu_seconds();
  std::this_thread::sleep_for(options.duration_s * 1s);
  const double cpu_seconds = read_cpu_seconds() - start;
  const size_t reply_count = take_sum(&BenchmarkNode::reply_count);
  fmt::print("{} calls/s, {} errors, {:.3f} cores, {:.1f} us of CPU per call\n", reply_count / options.duration_s,
             take_sum(&BenchmarkNode::error_count), cpu_seconds / options.duration_s, 1e6 * cpu_seconds / reply_count);
  spdlog::set_level(spdlog::level::off);  // The nodes stop one at a time, and the others would report each.
}

}  // namespace
}  // namespace wintrail

int main(int argc, char** argv) {
  CLI::App app("Measures the CPU cost of calls between nodes, on both sides together");
  wintrail::BenchmarkOptions options;
  app.add_option("--nodes", options.node_count)->check(CLI::PositiveNumber);
  app.add_option("--writers", options.writer_count, "Nodes that receive calls")->check(CLI::PositiveNumber);
  app.add_option("--rate", options.calls_per_second, "Calls per second, in total")->check(CLI::PositiveNumber);
  app.add_option("--burst", options.burst_size, "Calls that start together")->check(CLI::PositiveNumber);
  app.add_option("--bytes", options.request_bytes);
  app.add_option("--reply-interval-ms", options.reply_interval_ms, "0 answers at once");
  app.add_option("--unresponsive-timeout-ms", options.unresponsive_timeout_ms)->check(CLI::PositiveNumber);
  app.add_option("--seconds", options.duration_s)->check(CLI::PositiveNumber);
  app.add_option("--tls", options.pem_file, "A PEM file with a self-signed certificate for 127.0.0.1, and its key");
  CLI11_PARSE(app, argc, argv);
  wintrail::run_benchmark(options);
}
