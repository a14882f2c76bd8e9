#include "bench/files.h"

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <cstring>
#include <fstream>
#include <sstream>

#include "common/result.h"

namespace wintrail::bench {

std::string read_text_file(const std::string& path) {
  const std::ifstream file(path);
  if (!file) throw_failure(ErrorCode::kBadRequest, "cannot read {}: {}", path, std::strerror(errno));
  std::ostringstream text;
  text << file.rdbuf();
  return std::move(text).str();
}

boost::json::value read_json_file(const std::string& path) {
  boost::json::error_code error;
  boost::json::value value = boost::json::parse(read_text_file(path), error);
  if (error) throw_failure(ErrorCode::kBadRequest, "{} is not valid JSON: {}", path, error.message());
  return value;
}

void write_json_file(const std::string& path, const boost::json::value& value) {
  const std::string temporary_path = path + ".tmp";
  std::ofstream file(temporary_path);
  file << boost::json::serialize(value) << '\n';
  file.close();
  if (!file || std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    throw_failure(ErrorCode::kBadRequest, "cannot write {}: {}", path, std::strerror(errno));
  }
}

}  // namespace wintrail::bench
