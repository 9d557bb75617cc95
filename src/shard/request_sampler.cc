#include "shard/request_sampler.h"

namespace canopy {
namespace {

constexpr size_t kMaxDirectorySize = 512;  // A longer path is attributed to an ancestor.

// The directory whose entries `request` reads or changes, with a trailing slash.
std::string get_accessed_directory(const Request& request) {
  const Location& location = get_routing_key_location(request);
  if (!location.path.starts_with('/')) return {};
  std::string path = location.path.substr(0, kMaxDirectorySize);
  if (request.operation == Operation::kReaddir && path.size() < kMaxDirectorySize) path += '/';
  path.resize(path.rfind('/') + 1);
  return path;
}

}  // namespace

void RequestSampler::add_sample(const Transaction& transaction) {
  const ClientRequest& message = transaction.client_request;
  std::vector<RequestSample>& samples = current_.samples;
  samples.push_back({transaction.route.client.index, message.request.credentials.uid,
                     message.routing_key, get_accessed_directory(message.request)});
  if (samples.size() == kMaxSampleCount) {
    for (size_t index = 0; index < kMaxSampleCount / 2; ++index) {
      std::swap(samples[index], samples[2 * index + random_() % 2]);
    }
    samples.resize(kMaxSampleCount / 2);
    stride_ *= 2;
  }
  next_sampled_index_ = samples.size() * stride_ + random_() % stride_;
}

void RequestSampler::finish_window(Nanoseconds now_ns) {
  current_.duration_ns = now_ns - std::exchange(window_start_ns_, now_ns);
  last_ = std::exchange(current_, {});
  stride_ = 1 + last_.request_count / (kMaxSampleCount * 3 / 4);
  next_sampled_index_ = random_() % stride_;
}

}  // namespace canopy
