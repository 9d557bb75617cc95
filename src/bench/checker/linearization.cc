#include "bench/checker/linearization.h"

#include "bench/checker/model.h"

namespace canopy::checker {
namespace {

InodeId get_new_inode(Rank rank) { return kRootInode + 1 + rank; }
Fingerprint hash_rank(Rank rank) { return extend_fingerprint(rank, ""); }

}  // namespace

Linearization::Linearization(const History& history, FileSystemState initial_state)
    : history_(history),
      timeline_(history),
      state_(std::move(initial_state)),
      is_started_(history.get_size()),
      is_appended_(history.get_size()) {}

void Linearization::update_frontier() {
  while (!is_complete() && is_appended_[due_rank_]) ++due_rank_;
  if (is_complete()) return;
  const uint32_t target_count = timeline_.started_counts[due_rank_];
  while (started_count_ < target_count) {
    set_flag(is_started_, timeline_.start_order[started_count_++], true);
  }
  while (started_count_ > target_count) {
    set_flag(is_started_, timeline_.start_order[--started_count_], false);
  }
}

std::vector<Rank> Linearization::list_pending_writers(std::span<const Variable> variables) const {
  std::vector<Rank> writers = list_accessors(pending_writers_, variables);
  if (due_rank_ == 0 || writers.empty() || has_known_outcome(writers.back())) return writers;
  const int64_t time = history_.get_interval(get_index(due_rank_ - 1)).start;
  std::erase_if(writers, [&](Rank writer) {
    return !has_known_outcome(writer) && history_.get_expiry_time(get_index(writer)) < time;
  });
  return writers;
}

std::vector<Rank> Linearization::list_pending_readers(std::span<const Variable> variables) const {
  return list_accessors(pending_readers_, variables);
}

bool Linearization::append_call(Rank rank) {
  const size_t version = state_.get_version();
  if (apply_call(rank) != 0) {
    state_.revert_to_version(version);
    return false;
  }
  steps_.push_back({rank, version});
  prefix_fingerprint_ ^= hash_rank(rank);
  set_flag(is_appended_, rank, true);
  return true;
}

void Linearization::truncate_prefix(size_t step_count) {
  for (; steps_.size() > step_count; steps_.pop_back()) {
    const Step& step = steps_.back();
    state_.revert_to_version(step.state_version);
    prefix_fingerprint_ ^= hash_rank(step.rank);
    set_flag(is_appended_, step.rank, false);
    due_rank_ = std::min(due_rank_, step.rank);
  }
}

bool Linearization::replace_suffix(size_t step_count, std::span<const Rank> ranks) {
  truncate_prefix(step_count);
  update_frontier();
  for (const Rank rank : ranks) {
    if (!is_pending(rank) || !append_call(rank)) return false;
    update_frontier();
  }
  return true;
}

std::vector<Rank> Linearization::list_suffix(size_t step_count) const {
  std::vector<Rank> ranks;
  for (const Step& step : std::span(steps_).subspan(step_count)) ranks.push_back(step.rank);
  return ranks;
}

bool Linearization::has_last_step_changed_state() const {
  return steps_.back().state_version != state_.get_version();
}

uint64_t Linearization::measure_distance(Rank rank) {
  const size_t version = state_.get_version();
  const uint64_t distance = apply_call(rank);
  state_.revert_to_version(version);
  return distance;
}

void Linearization::run_speculatively(Rank rank, absl::FunctionRef<void()> function) {
  const size_t version = state_.get_version();
  if (apply_call(rank) == 0) function();
  state_.revert_to_version(version);
}

void Linearization::collect_reads(Rank rank, ReadSet& read_set) {
  state_.record_reads(&read_set);
  measure_distance(rank);
  state_.record_reads(nullptr);
}

bool Linearization::would_change(Rank rank, const ReadSet& read_set) {
  const size_t version = state_.get_version();
  bool has_changed = false;
  run_speculatively(rank, [&] { has_changed = state_.has_changed_since(version, read_set); });
  return has_changed;
}

Response Linearization::predict_response(Rank rank) {
  const size_t version = state_.get_version();
  const Request& request = history_.get_observation(get_index(rank)).call.request;
  Response response =
      make_response(state_, request, execute_request(state_, request, get_new_inode(rank)));
  state_.revert_to_version(version);
  return response;
}

uint64_t Linearization::apply_call(Rank rank) {
  ++work_count_;
  return apply_observation(state_, history_.get_observation(get_index(rank)), get_new_inode(rank));
}

void Linearization::set_flag(std::vector<bool>& flags, Rank rank, bool value) {
  const bool was_pending = is_pending(rank);
  flags[rank] = value;
  if (is_pending(rank) == was_pending) return;
  const auto update_index = [&](AccessIndex& index, Variable variable) {
    if (was_pending) {
      index.erase({variable, rank});
    } else {
      index.insert({variable, rank});
    }
  };
  const Footprint footprint = get_footprint(rank);
  const int64_t start = history_.get_interval(get_index(rank)).start;
  for (const Variable variable : footprint.reads) {
    if (!timeline_.is_settled(variable, start) || variable == footprint.binding) {
      update_index(pending_readers_, variable);
    }
  }
  for (const Variable variable : footprint.writes) update_index(pending_writers_, variable);
}

std::vector<Rank> Linearization::list_accessors(const AccessIndex& index,
                                                std::span<const Variable> variables) const {
  std::vector<Rank> ranks;
  for (const Variable variable : variables) {
    auto access = index.lower_bound({variable, 0});
    for (; access != index.end() && access->first == variable; ++access) {
      ranks.push_back(access->second);
    }
  }
  work_count_ += variables.size() + ranks.size();
  std::sort(ranks.begin(), ranks.end());
  ranks.erase(std::unique(ranks.begin(), ranks.end()), ranks.end());
  return ranks;
}

}  // namespace canopy::checker
