#include "bench/checker/explanation.h"

#include <absl/algorithm/container.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <array>
#include <set>

#include "bench/checker/model.h"
#include "bench/checker/path_walk.h"
#include "model/operation_names.h"

namespace canopy::checker {
namespace {

constexpr size_t kMaxTextSize = 120;
constexpr size_t kMaxEntryCount = 40;
constexpr size_t kMaxRelatedCallCount = 30;

std::string quote_text(const std::string& text) {
  const std::string quoted = '"' + absl::CHexEscape(text.substr(0, kMaxTextSize)) + '"';
  return text.size() <= kMaxTextSize ? quoted
                                     : fmt::format("{}... ({} bytes)", quoted, text.size());
}

// Handles are long and opaque, so a short hash stands for each.
std::string format_handle(const Handle& handle) {
  return fmt::format("handle:{:06x}", absl::Uint128Low64(extend_fingerprint(0, handle)) >> 40);
}

std::string format_location(const Location& location) {
  return (location.base.empty() ? "" : format_handle(location.base) + ' ') +
         quote_text(location.path);
}

std::string format_flags(const Request& request) {
  const std::initializer_list<std::pair<RequestFlag, std::string>> descriptions{
      {kFollowSymlink, "follow"},
      {kExclusive, "exclusive"},
      {kMustExist, "must_exist"},
      {kNoReplace, "no_replace"},
      {kExchange, "exchange"},
      {kWithAttributes, "with_attributes"},
      {kSetMode, fmt::format("mode={:o}", request.mode)},
      {kSetUid, fmt::format("uid={}", request.uid)},
      {kSetGid, fmt::format("gid={}", request.gid)},
      {kSetSize, fmt::format("size={}", request.size)},
      {kSetAtime, fmt::format("atime={}", request.atime_ns)},
      {kSetMtime, fmt::format("mtime={}", request.mtime_ns)},
      {kSetAtimeNow, "atime=now"},
      {kSetMtimeNow, "mtime=now"},
      {kOpenForWriting, "open_for_writing"}};
  std::string text;
  for (const auto& [flag, description] : descriptions) {
    if (request.flags & flag) text += ", " + description;
  }
  return text;
}

std::string format_request(const Request& request) {
  const Operation operation = request.operation;
  std::string text =
      fmt::format("{}({}", get_operation_name(operation), format_location(request.location));
  if (operation == Operation::kLink || operation == Operation::kRename) {
    text += ", " + format_location(request.destination);
  }
  if (!request.name.empty()) text += ", name=" + quote_text(request.name);
  if (!request.value.empty()) text += ", value=" + quote_text(request.value);
  if (request.cookie != 0) text += fmt::format(", cookie={:x}", request.cookie);
  if (request.mode != 0 && operation != Operation::kSetattr) {
    text += fmt::format(", mode={:o}", request.mode);
  }
  const Credentials& credentials = request.credentials;
  text += fmt::format("{}) as {}:{}", format_flags(request), credentials.uid, credentials.gid);
  for (const uint32_t gid : credentials.groups) text += fmt::format("+{}", gid);
  return text;
}

std::string format_attributes(const Attributes& attributes) {
  std::string text = fmt::format("inode={} mode={:o} links={} owner={}:{} size={}",
                                 attributes.inode_number, attributes.mode, attributes.link_count,
                                 attributes.uid, attributes.gid, attributes.size);
  if (attributes.device != 0) text += fmt::format(" device={}", attributes.device);
  if (attributes.atime_ns != kUnpredictedTime)
    text += fmt::format(" atime={}", attributes.atime_ns);
  if (attributes.mtime_ns != kUnpredictedTime)
    text += fmt::format(" mtime={}", attributes.mtime_ns);
  return text;
}

std::string format_response(Operation operation, const Response& response) {
  if (response.error == kOutcomeUnknown) return "unknown";
  if (response.error != 0) {
    const char* name = strerrorname_np(response.error);
    return name == nullptr ? fmt::format("error {}", response.error) : name;
  }
  std::string text = response.created ? "created" : "OK";
  if (returns_attributes(operation)) text += ' ' + format_attributes(response.attributes);
  if (!response.handle.empty()) text += ' ' + format_handle(response.handle);
  if (!response.value.empty()) text += ' ' + quote_text(response.value);
  if (operation != Operation::kReaddir) return text;
  text +=
      fmt::format(" next_cookie={:x} entries={}", response.next_cookie, response.entries.size());
  for (size_t index = 0; index < std::min(response.entries.size(), kMaxEntryCount); ++index) {
    const DirectoryEntry& entry = response.entries[index];
    text += fmt::format(" {}={}", quote_text(entry.name), entry.inode_number);
  }
  return text;
}

// The names, handles and inode numbers in a call, by which an explanation selects related calls.
// Without `includes_ancestors`, only the last component of each path counts.
std::set<std::string> list_identifiers(const Request& request, const Response& response,
                                       bool includes_ancestors) {
  std::set<std::string> identifiers{request.name, response.handle};
  for (const Location* location : {&request.location, &request.destination}) {
    if (includes_ancestors || location->path.empty()) identifiers.insert(location->base);
    for (std::string_view path = location->path; !path.empty();) {
      const std::string_view name = take_component(path);
      if (includes_ancestors || path.size() <= 1) identifiers.emplace(name);
    }
  }
  identifiers.insert(fmt::format("/{}", response.attributes.inode_number));
  for (const DirectoryEntry& entry : response.entries) identifiers.insert(entry.name);
  identifiers.erase("");
  identifiers.erase("/0");
  return identifiers;
}

// The latest calls of the conflict that share an identifier with the blocked call, oldest first.
// Half of the list is reserved for calls on the target itself, as opposed to its ancestors.
std::vector<uint32_t> select_related_calls(const History& history, const Failure& failure) {
  const Call blocked = history.get_observation(failure.blocked_index).call;
  std::vector<uint32_t> indexes = failure.conflict_indexes;
  absl::c_stable_sort(indexes, [&](uint32_t left, uint32_t right) {
    return history.get_interval(left).start < history.get_interval(right).start;
  });
  std::set<uint32_t> selected;
  for (const bool includes_ancestors : {false, true}) {
    auto identifiers = list_identifiers(blocked.request, blocked.response, includes_ancestors);
    identifiers.merge(list_identifiers({}, failure.prediction, false));
    const auto is_shared = [&](const std::string& text) { return identifiers.contains(text); };
    const size_t limit = includes_ancestors ? kMaxRelatedCallCount : kMaxRelatedCallCount / 2;
    for (auto index = indexes.rbegin(); index != indexes.rend() && selected.size() < limit;
         ++index) {
      const Call& call = history.get_observation(*index).call;
      if (absl::c_any_of(list_identifiers(call.request, call.response, false), is_shared)) {
        selected.insert(*index);
      }
    }
  }
  std::erase_if(indexes, [&](uint32_t index) { return !selected.contains(index); });
  return indexes;
}

}  // namespace

std::string format_call(const Call& call) {
  return fmt::format("[{}, {}] client {}: {} -> {}", call.start_time,
                     has_unknown_outcome(call) ? "never" : std::to_string(call.end_time),
                     call.client, format_request(call.request),
                     format_response(call.request.operation, call.response));
}

std::string format_observation(const Observation& observation) {
  const Call& call = observation.call;
  if (observation.kind == ObservationKind::kCall) return format_call(call);
  return fmt::format("[{}, {}] client {}: entry of {} -> {}", call.start_time, call.end_time,
                     call.client, format_request(call.request),
                     observation.kind == ObservationKind::kAbsentEntry
                         ? "on no page"
                         : format_attributes(call.response.attributes));
}

std::string explain_failure(const History& history, const Failure& failure) {
  const Operation operation = history.get_observation(failure.blocked_index).call.request.operation;
  std::string text = fmt::format(
      "{}\n  {}\nIn the first order tried, the model returns (inode 0 is one not yet seen):\n  {}\n"
      "Related calls:\n",
      failure.verdict == Verdict::kViolation
          ? "No order of the calls explains this result:"
          : "The search reached its work limit before it found an order that explains this result:",
      history.describe_observation(failure.blocked_index),
      format_response(operation, failure.prediction));
  for (const uint32_t index : select_related_calls(history, failure)) {
    text += fmt::format("  {}\n", history.describe_observation(index));
  }
  return text;
}

}  // namespace canopy::checker
