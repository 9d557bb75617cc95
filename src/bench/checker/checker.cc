// Turns complete calls into observations, and searches for their linearization.
#include "bench/checker/checker.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <set>

#include "bench/checker/explanation.h"
#include "bench/checker/path_walk.h"
#include "bench/checker/search.h"

namespace canopy::checker {
namespace {

constexpr uint8_t kAllAttributes = kBasicAttributes | kLinkCount | kOtherAttributes;

bool has_returned_unknown(const Call& call) {
  return has_unknown_outcome(call) && call.end_time > call.start_time;
}

// Handles, symlinks and ".." let any call reach any inode, so one variable stands for all state.
class CallHistory : public History {
 public:
  CallHistory(std::span<const Observation> observations, bool has_expiry)
      : observations_(observations), has_expiry_(has_expiry) {}

  uint32_t get_size() const override { return observations_.size(); }
  Variable get_variable_count() const override { return 1; }
  const Observation& get_observation(uint32_t index) const override { return observations_[index]; }

  Interval get_interval(uint32_t index) const override {
    const Call& call = observations_[index].call;
    return {call.start_time, has_unknown_outcome(call) ? kNeverEnds : call.end_time};
  }

  int64_t get_expiry_time(uint32_t index) const override {
    const Call& call = observations_[index].call;
    return has_expiry_ && has_returned_unknown(call) ? call.end_time : kNeverEnds;
  }

  Footprint get_footprint(uint32_t index) const override {
    Footprint footprint{.reads = {0}, .binding = 0};
    if (may_write(observations_[index].call)) footprint.writes = {0};
    return footprint;
  }

  std::string describe_observation(uint32_t index) const override {
    return format_observation(observations_[index]);
  }

 private:
  std::span<const Observation> observations_;
  bool has_expiry_;
};

bool is_page(const Call& call) {
  return call.request.operation == Operation::kReaddir && call.response.error == 0;
}

bool is_whole_listing(const Call& call) {
  return is_page(call) && call.request.cookie == 0 && call.response.next_cookie == 0;
}

Observation make_entry_observation(ObservationKind kind, const Call& page,
                                   const std::string& name) {
  Observation observation{
      {page.request, {}, page.start_time, page.end_time, page.client}, kind, kAllAttributes};
  observation.call.request.name = name;
  return observation;
}

// Every name that an entry can have had: a create can also use the target of a dangling symlink.
std::set<std::string> list_possible_names(std::span<const Call> history) {
  std::set<std::string> names;
  for (const Call& call : history) {
    if (!may_write(call)) continue;
    const Request& request = call.request;
    const std::string& other_path =
        request.operation == Operation::kSymlink ? request.value : request.destination.path;
    for (std::string_view path : {std::string_view(request.location.path), {other_path}}) {
      while (!path.empty()) names.emplace(take_component(path));
    }
  }
  return names;
}

// Chains pages by cookie. Each result starts at cookie 0, and may lack its last pages.
std::vector<std::vector<const Call*>> assemble_listings(std::span<const Call> history) {
  std::multimap<int64_t, const Call*> pages_by_start;
  for (const Call& call : history) {
    if (is_page(call)) pages_by_start.emplace(call.start_time, &call);
  }
  std::vector<std::vector<const Call*>> listings;
  std::map<std::tuple<uint32_t, Handle, std::string, uint64_t>, size_t> open_listings;
  for (const auto& [start_time, page] : pages_by_start) {
    const Location& location = page->request.location;
    std::tuple key(page->client, location.base, location.path, page->request.cookie);
    size_t index = listings.size();
    if (page->request.cookie == 0) {
      listings.emplace_back();
    } else if (const auto open_listing = open_listings.extract(key)) {
      index = open_listing.mapped();
    } else {
      continue;
    }
    listings[index].push_back(page);
    std::get<uint64_t>(key) = page->response.next_cookie;
    if (page->response.next_cookie != 0) open_listings[key] = index;
  }
  return listings;
}

class HistoryBuilder {
 public:
  HistoryBuilder(std::span<const Call> history, const CheckSettings& settings)
      : state_(settings.root_uid, settings.root_gid, settings.root_permissions),
        possible_names_(list_possible_names(history)) {
    observations_.reserve(history.size());
    for (const Call& call : history) add_call(call);
    for (const std::vector<const Call*>& pages : assemble_listings(history)) add_listing(pages);
  }

  CheckResult run_check(uint64_t work_limit, bool has_expiry) && {
    if (!violation_.empty()) return {Verdict::kViolation, violation_};
    return search_linearization(CallHistory(observations_, has_expiry), std::move(state_),
                                work_limit);
  }

 private:
  void report_violation(std::string_view problem, const Call& call) {
    if (violation_.empty()) violation_ = fmt::format("{}:\n  {}\n", problem, format_call(call));
  }

  void add_handle(const Handle& handle, uint64_t inode_number, const Call& call) {
    if (!handle.empty() && !state_.register_handle(handle, inode_number)) {
      report_violation("This call returned the handle of another inode", call);
    }
  }

  void add_call(const Call& call) {
    if (has_unknown_outcome(call) && !may_write(call)) return;
    const uint8_t fields = kAllAttributes | (is_whole_listing(call) ? kEntryCount : 0);
    observations_.push_back({call, ObservationKind::kCall, fields, call.response.entries.size()});
    if (call.response.error != 0) return;
    add_handle(call.response.handle, call.response.attributes.inode_number, call);
    if (!(call.request.flags & kWithAttributes)) return;
    for (const DirectoryEntry& entry : call.response.entries) {
      if (!entry.attributes) continue;  // The inode was removed after its entry was read.
      if (entry.attributes->inode_number != entry.inode_number) {
        return report_violation("An entry of this page has the attributes of another inode", call);
      }
      add_handle(entry.handle, entry.inode_number, call);
      observations_.push_back(
          make_entry_observation(ObservationKind::kEntryAttributes, call, entry.name));
      observations_.back().call.response.attributes = *entry.attributes;
    }
  }

  void add_listing(const std::vector<const Call*>& pages) {
    std::set<std::string_view> listed_names;
    int64_t end_time = INT64_MIN;
    for (const Call* page : pages) {
      end_time = std::max(end_time, page->end_time);
      for (const DirectoryEntry& entry : page->response.entries) {
        if (listed_names.insert(entry.name).second) continue;
        report_violation("This page repeats a name of its listing", *page);
      }
    }
    if (pages.size() == 1 || pages.back()->response.next_cookie != 0) return;
    for (const std::string& name : possible_names_) {
      if (listed_names.contains(name)) continue;
      observations_.push_back(
          make_entry_observation(ObservationKind::kAbsentEntry, *pages.front(), name));
      observations_.back().call.end_time = end_time;
    }
  }

  FileSystemState state_;
  const std::set<std::string> possible_names_;
  std::vector<Observation> observations_;
  std::string violation_;  // The first that needs no search.
};

}  // namespace

CheckResult check_history(std::span<const Call> history, const CheckSettings& settings) {
  // A write with an unknown outcome seldom takes effect after its return, and the search seldom
  // recovers from having used it to explain a later result. So it first tries without such orders.
  if (absl::c_any_of(history, has_returned_unknown)) {
    CheckResult result =
        HistoryBuilder(history, settings).run_check(settings.work_limit / 4, /*has_expiry=*/true);
    if (result.verdict == Verdict::kLinearizable) return result;
  }
  return HistoryBuilder(history, settings).run_check(settings.work_limit, /*has_expiry=*/false);
}

}  // namespace canopy::checker
