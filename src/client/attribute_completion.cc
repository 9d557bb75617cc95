#include "client/attribute_completion.h"

namespace canopy {
namespace {

struct IncompletePage {
  void store_attributes(DirectoryEntry& entry, Response&& stat) {
    if (stat.error == 0) {
      entry.attributes = stat.attributes;
      entry.handle = std::move(stat.handle);
    } else if (stat.error != ESTALE) {
      response.error = stat.error;
    }
    --outstanding_count;
    deliver_if_complete();
  }

  void deliver_if_complete() {
    if (outstanding_count > 0) return;
    callback(response.error == 0 ? std::move(response) : Response{.error = response.error});
  }

  std::function<void(Response)> callback;
  Response response;
  size_t outstanding_count = 0;
};

}  // namespace

std::function<void(Response)> make_attribute_completer(ClientCore& core,
                                                       std::shared_ptr<LocationCache> cache,
                                                       const Request& listing,
                                                       std::function<void(Response)> callback) {
  const auto page = std::make_shared<IncompletePage>();
  page->callback = std::move(callback);
  return [&core, page, cache = std::move(cache), credentials = listing.credentials,
          flags = listing.flags & kSkipDirectoryTimes](Response response) {
    page->response = std::move(response);
    for (DirectoryEntry& entry : page->response.entries) {
      if (entry.attributes) continue;
      ++page->outstanding_count;
      core.submit_request(
          cache, {.location = {entry.handle, {}}, .flags = flags, .credentials = credentials},
          [page, &entry](Response stat) { page->store_attributes(entry, std::move(stat)); });
    }
    page->deliver_if_complete();
  };
}

}  // namespace canopy
