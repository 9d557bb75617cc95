// Converts between the structures of canopy/canopy.h and those of canopy/client.h.
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <span>

#include "client/c_client.h"

struct CanopyResults {
  std::vector<canopy::Response> owners;
  std::vector<std::vector<CanopyEntry>> pages;
  std::vector<CanopyResponse> responses;
};

namespace canopy {
namespace {

static_assert(kCanopyRetainHandle == static_cast<int>(Operation::kRetainHandle));
static_assert(kCanopyOpenForWriting == static_cast<int>(kOpenForWriting));

bool is_supported(const CanopyRequest& request) {
  return request.operation <= kCanopyRetainHandle && request.flags < 2 * kCanopyOpenForWriting;
}

std::string copy_bytes(CanopyBytes bytes) { return {bytes.data, bytes.data + bytes.size}; }
CanopyBytes view_bytes(const std::string& bytes) { return {bytes.c_str(), bytes.size()}; }

Request convert_request(const CanopyRequest& request) {
  return {.operation = static_cast<Operation>(request.operation),
          .location = {copy_bytes(request.base), copy_string(request.path)},
          .destination = {copy_bytes(request.destination_base), copy_string(request.destination)},
          .flags = request.flags,
          .mode = request.mode,
          .uid = request.uid,
          .gid = request.gid,
          .size = request.size,
          .device = request.device,
          .atime_ns = request.atime_ns,
          .mtime_ns = request.mtime_ns,
          .name = copy_string(request.name),
          .value = copy_bytes(request.value),
          .cookie = request.cookie,
          .limit = request.limit};
}

void add_response_view(CanopyResults& results, const Response& response) {
  std::vector<CanopyEntry>& page = results.pages.emplace_back();
  for (const DirectoryEntry& entry : response.entries) {
    const Attributes attributes =
        entry.attributes.value_or(Attributes{entry.inode_number, entry.file_type});
    page.push_back({entry.name.c_str(), view_bytes(entry.handle), convert_attributes(attributes),
                    entry.attributes.has_value()});
  }
  results.responses.push_back({response.error, response.created,
                               convert_attributes(response.attributes), view_bytes(response.handle),
                               view_bytes(response.value), page.data(), page.size(),
                               response.next_cookie});
}

CanopyResults* execute_requests(Client& client, std::span<const CanopyRequest> requests) {
  Batch batch;
  for (const CanopyRequest& request : requests) batch.issue_request(convert_request(request));
  auto results = std::make_unique<CanopyResults>();
  results->owners = client.execute_batch(batch);
  results->responses.reserve(requests.size());
  for (const Response& response : results->owners) add_response_view(*results, response);
  return results.release();
}

}  // namespace
}  // namespace canopy

CanopyClient* canopy_open_client(const char* configuration_file, uint32_t timeout_ms, char* error,
                                 size_t error_size) {
  try {
    return new CanopyClient{canopy::ClusterConnection(canopy::copy_string(configuration_file),
                                                      {std::chrono::milliseconds(timeout_ms)})};
  } catch (const std::exception& exception) {
    std::snprintf(error, error_size, "%s", exception.what());
    return nullptr;
  }
}

void canopy_close_client(CanopyClient* client) {
  if (client != nullptr && client->pid == getpid()) delete client;
}

CanopyResults* canopy_execute_batch(CanopyClient* client, const CanopyRequest* requests,
                                    size_t count) {
  if (client->pid != getpid()) return canopy::report_error(ENOTCONN);
  if (!std::all_of(requests, requests + count, canopy::is_supported))
    return canopy::report_error(EINVAL);
  try {
    return canopy::execute_requests(client->client, {requests, count});
  } catch (const std::bad_alloc&) {
    return canopy::report_error(ENOMEM);
  }
}

const CanopyResponse* canopy_get_responses(const CanopyResults* results) {
  return results->responses.data();
}

void canopy_free_results(CanopyResults* results) { delete results; }
