#include "client/quota_administration.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <filesystem>
#include <set>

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
  for (const Nanoseconds start_ns = client.get_monotonic_ns();;
       client.wait_poll_interval(start_ns)) {
    const Response response =
        client.execute_request(make_quota_query({root.handle, {}}, GetQuota{}));
    // Another client has removed the directory or its quota.
    if (response.error == ESTALE || response.error == ENODATA) return;
    throw_on_path_error(path, response.error);
    const auto status = decode<QuotaStatus>(response.value);
    if (!status.is_recounting) return;
    client.report_progress(fmt::format("counted {} files", status.usage.inode_count));
  }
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
  call_directory(client, path, RemoveQuota{});
}

std::vector<QuotaStatus> list_quotas(BlockingClient& client) {
  std::vector<Request> queries;
  ListQuotas listing;
  do {
    auto page = decode<QuotaRootPage>(
        execute_or_throw(client, "/", make_quota_query({{}, "/"}, listing)).value);
    for (Handle& root : page.roots)
      queries.push_back(make_quota_query({std::move(root), {}}, GetQuota{}));
    listing.first_id = page.next_id;
  } while (listing.first_id != 0);
  std::vector<QuotaStatus> statuses;
  std::set<uint64_t> listed_roots;  // A quota of an earlier release can be in two pages.
  for (const Response& response : client.execute_requests(std::move(queries))) {
    if (response.error == ESTALE || response.error == ENODATA) continue;
    throw_on_path_error("/", response.error);
    if ((response.attributes.quota_flags & kIsQuotaRoot) != 0 &&
        listed_roots.insert(response.attributes.inode_number).second) {
      statuses.push_back(decode_quota_status(client, {}, response));
    }
  }
  std::ranges::sort(statuses, {}, &QuotaStatus::path);
  return statuses;
}

}  // namespace canopy
