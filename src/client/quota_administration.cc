#include "client/quota_administration.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <filesystem>

#include "client/path.h"
#include "client/usage_scan.h"
#include "model/mount_messages.h"

namespace canopy {
namespace {

void throw_on_path_error(const std::string& path, int error) {
  if (error != 0)
    throw std::filesystem::filesystem_error("quota", path, {error, std::generic_category()});
}

Response execute_or_throw(BlockingClient& client, const std::string& path, Request request) {
  Response response = client.execute_request(std::move(request));
  throw_on_path_error(path, response.error);
  return response;
}

Response call_directory(BlockingClient& client, const std::string& path, const MountCall& call) {
  const Response directory =
      execute_or_throw(client, path, {Operation::kStat, {{}, path + "/"}, {}, kSkipDirectoryTimes});
  return execute_or_throw(client, path, make_mount_request(directory.handle, call));
}

Usage scan_and_update_flags(BlockingClient& client, const std::string& path, const Response& top) {
  UsageScan scan(client, {}, normalize_path(path), top, throw_on_path_error);
  scan.enable_flag_updates();
  scan.finish_scan();
  return scan.get_usage();
}

std::optional<std::string> find_name(BlockingClient& client, const Credentials& credentials,
                                     const Handle& directory, uint64_t inode_number) {
  Request listing{
      .operation = Operation::kReaddir, .location = {directory, {}}, .credentials = credentials};
  do {
    const Response page = client.execute_request(listing);
    const auto entry = std::ranges::find(page.entries, inode_number, &DirectoryEntry::inode_number);
    if (entry != page.entries.end()) return entry->name;
    listing.cookie = page.next_cookie;
  } while (listing.cookie != 0);
  return std::nullopt;
}

}  // namespace

void set_quota(BlockingClient& client, const std::string& path, const SetQuota& limits) {
  const Response root = call_directory(client, path, limits);
  const Response status =
      execute_or_throw(client, path, make_quota_query({root.handle, {}}, GetQuota{}));
  auto stored = decode<QuotaStatus>(status.value);
  const ReportUsage report{stored.measurement.version, scan_and_update_flags(client, path, root)};
  // ECANCELED: the report of another scan, which also began after the SetQuota, was first.
  const int error = client.execute_request(make_mount_request(root.handle, report)).error;
  if (error != ECANCELED) throw_on_path_error(path, error);
  // For a tree that was renamed in during the scan. From now on no other one can enter.
  stored.quota.apply_usage(report.usage);
  if (stored.quota.is_at_limit()) scan_and_update_flags(client, path, root);
}

QuotaStatus decode_quota_status(BlockingClient& client, const Credentials& credentials,
                                const Response& response) {
  auto status = decode<QuotaStatus>(response.value);
  std::vector<std::string> names = absl::StrSplit(status.path, '/');
  if (!status.path.starts_with('/') || std::ranges::count(names, "?") == 0) return status;
  const auto fetch_parent = [&](const Response& directory) {
    return client.execute_request({.location = {directory.handle, ".."},
                                   .flags = kSkipDirectoryTimes,
                                   .credentials = credentials});
  };
  Response directory = response;
  while ((directory.attributes.quota_flags & kIsQuotaRoot) == 0) {
    if (directory.error != 0 || directory.attributes.inode_number == kRootInodeNumber)
      return status;
    directory = fetch_parent(directory);
  }
  for (size_t index = names.size() - 1; index > 0; --index) {
    Response parent = fetch_parent(directory);
    if (parent.error != 0) break;
    if (names[index] == "?") {
      names[index] =
          find_name(client, credentials, parent.handle, directory.attributes.inode_number)
              .value_or("?");
    }
    directory = std::move(parent);
  }
  status.path = absl::StrJoin(names, "/");
  return status;
}

void remove_quota(BlockingClient& client, const std::string& path) {
  scan_and_update_flags(client, path, call_directory(client, path, RemoveQuota{}));
}

std::vector<QuotaStatus> list_quotas(BlockingClient& client) {
  const Response registry =
      execute_or_throw(client, "/", make_quota_query({{}, "/"}, ListQuotas{}));
  std::vector<Request> queries;
  for (const InodeAddress& address : decode<QuotaRegistry>(registry.value))
    queries.push_back(make_quota_query({encode_handle(address), {}}, GetQuota{}));
  std::vector<QuotaStatus> statuses;
  for (const Response& response : client.execute_requests(std::move(queries))) {
    if (response.error == ESTALE || response.error == ENODATA) continue;
    throw_on_path_error("/", response.error);
    if ((response.attributes.quota_flags & kIsQuotaRoot) != 0)
      statuses.push_back(decode_quota_status(client, {}, response));
  }
  std::ranges::sort(statuses, {}, &QuotaStatus::path);
  return statuses;
}

}  // namespace canopy
