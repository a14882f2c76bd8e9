#include "server/rule_directory.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "common/utf8.h"
#include "disk/posix_file_system.h"
#include "rules/rule_file.h"
#include "server/access_control.h"

namespace wintrail {
namespace {

namespace fs = std::filesystem;

// Sorted, and without hidden entries, such as the `..data` of a Kubernetes volume.
std::vector<fs::path> list_entries(const fs::path& directory) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    if (!entry->path().filename().string().starts_with('.')) paths.push_back(entry->path());
  }
  if (error) throw_failure(ErrorCode::kBadRequest, "{}: {}", directory.string(), error.message());
  std::ranges::sort(paths);
  return paths;
}

bool has_yaml_extension(const fs::path& path) {
  const std::string extension = absl::AsciiStrToLower(path.extension().string());
  return extension == ".yaml" || extension == ".yml";
}

class DirectoryLoader {
 public:
  explicit DirectoryLoader(const RuleSet& previous) : previous_(previous) {}

  RuleDirectoryContents load_tenants(const fs::path& directory) {
    for (const fs::path& path : list_entries(directory)) {
      std::error_code error;
      if (!fs::is_regular_file(path, error)) {
        load_tenant(path);
      } else if (has_yaml_extension(path)) {
        add_error("", fmt::format("{}: a rule file belongs in its tenant's directory, such as {}", path.string(),
                                  (directory / kDefaultTenantName).string()));
      }
    }
    return std::move(contents_);
  }

 private:
  void load_tenant(const fs::path& directory) {
    const std::string name = directory.filename();
    if (!is_valid_tenant(name)) {
      contents_.warnings.push_back(
          fmt::format("{} is ignored, because no tenant can have that name", directory.string()));
      return;
    }
    if (name == "fake") {
      contents_.warnings.push_back(
          fmt::format("{} reads the tenant \"fake\"; for lines that were sent without a tenant, rename it to \"{}\"",
                      directory.string(), kDefaultTenantName));
    }
    const std::string tenant = name == kDefaultTenantName ? "" : name;
    const Result<std::vector<fs::path>> paths = capture_failure([&] { return list_entries(directory); });
    if (!paths) {
      add_error(tenant, paths.get_error().message);
      keep_previous_rules(tenant, std::nullopt);
      return;
    }
    for (const fs::path& path : *paths) {
      if (has_yaml_extension(path)) {
        load_file(tenant, path);
      } else {
        contents_.warnings.push_back(
            fmt::format("{} is ignored, because its name ends in neither .yaml nor .yml", path.string()));
      }
    }
  }

  void load_file(const std::string& tenant, const fs::path& path) {
    ++contents_.file_count;
    const Result<std::vector<RulePointer>> rules = capture_failure([&] { return load_rule_file(tenant, path); });
    if (rules) {
      std::ranges::copy(*rules, std::back_inserter(contents_.rule_set.rules));
    } else {
      add_error(tenant, rules.get_error().message);
      keep_previous_rules(tenant, repair_utf8(path.filename().string()));
    }
  }

  void add_error(const std::string& tenant, std::string_view message) {
    contents_.rule_set.errors.push_back({tenant, repair_utf8(message)});
  }

  void keep_previous_rules(const std::string& tenant, const std::optional<std::string>& file) {
    std::ranges::copy_if(previous_.rules, std::back_inserter(contents_.rule_set.rules), [&](const RulePointer& rule) {
      const RuleGroupSettings& group = rule->definition.group;
      return group.tenant == tenant && (!file || group.file == *file);
    });
  }

  const RuleSet& previous_;
  RuleDirectoryContents contents_;
};

}  // namespace

RuleDirectoryContents load_rule_directory(const fs::path& directory, const RuleSet& previous) {
  return DirectoryLoader(previous).load_tenants(directory);
}

std::vector<RulePointer> load_rule_file(const std::string& tenant, const fs::path& path) {
  std::error_code error;
  // This also refuses a pipe, whose read could block.
  const uintmax_t byte_count = fs::file_size(path, error);
  if (error) throw_failure(ErrorCode::kBadRequest, "{}: {}", path.string(), error.message());
  if (byte_count > kMaxRuleFileBytes) {
    throw_failure(ErrorCode::kBadRequest, "{}: the file exceeds the limit of {} bytes", path.string(),
                  kMaxRuleFileBytes);
  }
  const std::string text = read_whole_file(*make_posix_file_system(), path);
  Result<std::vector<RulePointer>> rules =
      capture_failure([&] { return parse_rule_file(tenant, repair_utf8(path.filename().string()), text); });
  if (!rules) throw_failure(ErrorCode::kBadRequest, "{}:{}", path.string(), rules.get_error().message);
  return *std::move(rules);
}

}  // namespace wintrail
