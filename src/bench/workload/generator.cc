#include "bench/workload/generator.h"

#include <algorithm>
#include <cmath>
#include <queue>

#include "bench/workload/background.h"
#include "bench/workload/burst_patterns.h"
#include "bench/workload/task_pool.h"

namespace canopy {
namespace {

constexpr double kMaxWorkloadSize = 2e9;  // Operations and setup entries.
constexpr double kCooldownSeconds = 1;
constexpr int64_t kAncestorRenamePeriodUs = 200'000;

int64_t convert_to_microseconds(double seconds) { return std::llround(seconds * 1e6); }

// Operations of one tag, in time order.
struct Stream {
  std::string tag;
  uint64_t remaining_count = 0;
  std::function<int64_t()> draw_time_us;
  std::function<ClientStep(int64_t time_us)> draw_step;
};

// Yields `count` ascending times in [0, duration_us): a Poisson process with exactly that count.
auto make_arrival_process(uint64_t seed, uint64_t count, int64_t duration_us) {
  return [random = RandomEngine(seed), count, duration_us, remaining_fraction = 1.0]() mutable {
    remaining_fraction *= std::pow(1 - draw_fraction(random), 1.0 / count--);
    return std::min<int64_t>((1 - remaining_fraction) * duration_us, duration_us - 1);
  };
}

// Maps an arrival time at a constant rate to one at a rate that rises linearly until `ramp_us`.
int64_t apply_ramp(int64_t time_us, int64_t ramp_us) {
  return 2 * time_us < ramp_us ? std::llround(std::sqrt(2.0 * time_us * ramp_us))
                               : time_us + (ramp_us + 1) / 2;
}

double get_duration_seconds(const WorkloadOptions& options) {
  if (options.burst_count == 0) return options.minimum_seconds;
  return std::max(options.minimum_seconds,
                  options.warmup_seconds +
                      (options.burst_count - 1) * options.burst_interval_seconds +
                      options.burst_seconds + kCooldownSeconds);
}

void validate_options(const WorkloadKind& kind, const WorkloadOptions& options) {
  if (options.root.size() < 2 || options.root.rfind('/') != 0 || options.root[1] == '.') {
    throw std::invalid_argument(
        fmt::format("root is \"{}\", expected a top-level directory such as /projects",
                    escape_text(options.root)));
  }
  if (kind.burst_pattern == nullptr && options.burst_count > 0) {
    throw std::invalid_argument(fmt::format("the workload {} has no bursts", kind.name));
  }
  if (options.burst_parent_count > 0 &&
      (kind.burst_pattern == nullptr || !kind.burst_pattern->has_task_directories)) {
    throw std::invalid_argument(
        fmt::format("the workload {} has no task directories to put below parents", kind.name));
  }
  const double seconds = get_duration_seconds(options);
  if (options.ramp_seconds > seconds) {
    throw std::invalid_argument(fmt::format("the ramp lasts {:g} s, but the workload only {:g} s",
                                            options.ramp_seconds, seconds));
  }
  const double burst_size =
      (options.burst_rate + options.burst_listing_rate) * options.burst_seconds +
      options.burst_file_count + options.burst_parent_count;
  const double size =
      options.background_rate * seconds + options.file_count + options.burst_count * burst_size;
  if (!(size <= kMaxWorkloadSize && seconds * 1e6 <= kMaxTraceTimeUs)) {
    throw std::invalid_argument(
        fmt::format("the workload has {:.3g} operations and files and lasts {:g} s; the limits are "
                    "{:g} and {} s",
                    size, seconds, kMaxWorkloadSize, kMaxTraceTimeUs / 1'000'000));
  }
}

// Counts the steps of `pool` that contain `rated_count` of the pattern's rated calls.
uint64_t count_burst_steps(TaskPool pool, const BurstPattern& pattern, int64_t rated_count) {
  const std::vector<TraceCall>& calls = pattern.rated_calls;
  uint64_t step_count = 0;
  for (; rated_count > 0; ++step_count) {
    rated_count -= std::count(calls.begin(), calls.end(), pool.draw_step().step.call);
  }
  return step_count;
}

std::string get_stage_directory(const std::string& burst_root, int64_t stage) {
  return fmt::format("{}/stage-{}", burst_root, stage);
}

// Makes `writers` address stage 0 of `root` by the name that it is scheduled to have. Either the
// writer or the renamer may be late, so every call can fail with ENOENT.
void follow_stage_renames(Stream& writers, const std::string& root, int64_t start_us) {
  writers.draw_step = [draw_step = std::move(writers.draw_step), root, start_us](int64_t time_us) {
    const size_t prefix_size = get_stage_directory(root, 0).size();
    const std::string prefix =
        get_stage_directory(root, (time_us - start_us) / kAncestorRenamePeriodUs);
    ClientStep next = draw_step(time_us);
    next.step.path.replace(0, prefix_size, prefix);
    if (next.step.argument.starts_with('/')) next.step.argument.replace(0, prefix_size, prefix);
    next.step.expected = "OK|ENOENT";
    return next;
  };
}

Stream make_stage_renames(const std::string& tag, const std::string& root, int64_t start_us,
                          int64_t duration_us) {
  return {tag, static_cast<uint64_t>(duration_us / kAncestorRenamePeriodUs),
          [time_us = start_us]() mutable { return time_us += kAncestorRenamePeriodUs; },
          [root, start_us](int64_t time_us) {
            const int64_t stage = (time_us - start_us) / kAncestorRenamePeriodUs;
            return ClientStep{.step = {TraceCall::kRename, get_stage_directory(root, stage - 1),
                                       get_stage_directory(root, stage)}};
          }};
}

class WorkloadGenerator {
 public:
  WorkloadGenerator(const WorkloadOptions& options, const std::filesystem::path& directory)
      : options_(options),
        seeds_(options.seed),
        writer_(directory),
        next_new_client_(options.client_count) {
    writer_.add_setup_entry('d', options.root);
  }

  void add_project_background() {
    const ProjectTraffic traffic(options_);
    traffic.write_setup(writer_);
    add_background(std::bind_front(&ProjectTraffic::make_task, traffic));
  }

  void add_racing_background() {
    write_race_setup(options_.root, writer_);
    add_background(
        [this](uint64_t, RandomEngine& random) { return make_race_task(options_.root, random); });
  }

  void add_burst(const BurstPattern& pattern, uint32_t burst_index) {
    std::string root = get_burst_root(options_, burst_index);
    writer_.add_setup_entry('d', root);
    for (uint32_t depth = kMinBurstDepth + 1; depth <= options_.burst_depth; ++depth) {
      root += fmt::format("/level-{:02}", depth);
      writer_.add_setup_entry('d', root);
    }
    BurstTree tree{root, options_.burst_file_count, options_.burst_parent_count};
    if (pattern.has_renamed_root) {
      tree.root = get_stage_directory(root, 0);
      writer_.add_setup_entry('d', tree.root);
    }
    pattern.write_setup(tree, writer_);
    const int64_t start_us = convert_to_microseconds(options_.warmup_seconds +
                                                     burst_index * options_.burst_interval_seconds);
    Stream writers = make_burst_stream(pattern, tree, burst_index, start_us);
    if (pattern.has_renamed_root) {
      follow_stage_renames(writers, root, start_us);
      streams_.push_back(make_stage_renames(writers.tag, root, start_us,
                                            convert_to_microseconds(options_.burst_seconds)));
    }
    streams_.push_back(make_listings(writers.tag, root, start_us));
    streams_.push_back(std::move(writers));
  }

  // Merges the streams by time.
  WorkloadSize write_operations() {
    using Arrival = std::pair<int64_t, size_t>;  // Time and stream index.
    std::priority_queue<Arrival, std::vector<Arrival>, std::greater<>> arrivals;
    const auto schedule_arrival = [&](size_t index) {
      if (streams_[index].remaining_count == 0) return;
      --streams_[index].remaining_count;
      arrivals.emplace(streams_[index].draw_time_us(), index);
    };
    for (size_t index = 0; index < streams_.size(); ++index) schedule_arrival(index);
    while (!arrivals.empty()) {
      const auto [time_us, index] = arrivals.top();
      arrivals.pop();
      const ClientStep next = streams_[index].draw_step(time_us);
      for (const SetupEntry& entry : next.setup) writer_.add_setup_entry(entry.type, entry.path);
      writer_.add_operation(time_us, next.client, next.step, streams_[index].tag);
      schedule_arrival(index);
    }
    return writer_.finish();
  }

 private:
  void add_background(TaskPool::MakeTask make_task) {
    // Arrivals are drawn at the full rate, and the first `ramp_us` / 2 are stretched over the ramp.
    const double seconds = get_duration_seconds(options_) - options_.ramp_seconds / 2;
    const auto count = static_cast<uint64_t>(std::llround(options_.background_rate * seconds));
    const int64_t ramp_us = convert_to_microseconds(options_.ramp_seconds);
    TaskPool pool(seeds_(), options_.client_count, std::move(make_task));
    auto draw_arrival_us = make_arrival_process(seeds_(), count, convert_to_microseconds(seconds));
    streams_.push_back({std::string(kBackgroundTag), count,
                        [=]() mutable { return apply_ramp(draw_arrival_us(), ramp_us); },
                        [pool](int64_t) mutable { return pool.draw_step(); }});
  }

  // A long listing would delay the later writes of its client, so each has a client of its own.
  Stream make_listings(const std::string& tag, const std::string& root, int64_t start_us) {
    const double rate = options_.burst_listing_rate;
    const auto count = static_cast<uint32_t>(std::llround(rate * options_.burst_seconds));
    return {tag, count,
            [=, index = 0]() mutable { return start_us + convert_to_microseconds(index++ / rate); },
            [root, client = allocate_clients(count)](int64_t) mutable {
              return ClientStep{.client = client++, .step = {TraceCall::kReaddir, root}};
            }};
  }

  // Returns the first of `count` client numbers that no other stream uses.
  uint32_t allocate_clients(uint64_t count) {
    if (next_new_client_ + count > UINT32_MAX) {
      throw std::invalid_argument(fmt::format("the workload has over {} clients", UINT32_MAX));
    }
    return std::exchange(next_new_client_, next_new_client_ + count);
  }

  Stream make_burst_stream(const BurstPattern& pattern, const BurstTree& tree, uint32_t burst_index,
                           int64_t start_us) {
    const int64_t duration_us = convert_to_microseconds(options_.burst_seconds);
    int64_t pulse_us = convert_to_microseconds(options_.pulse_seconds);
    if (pulse_us == 0) pulse_us = kMaxTraceTimeUs;
    const int64_t active_us =
        duration_us / (2 * pulse_us) * pulse_us + std::min(duration_us % (2 * pulse_us), pulse_us);

    const uint32_t client_count = options_.client_count;
    const uint32_t writer_count = options_.burst_client_count == 0
                                      ? client_count
                                      : std::min(options_.burst_client_count, client_count);
    const bool has_new_clients = options_.has_new_burst_clients;
    const uint64_t first_writer =
        has_new_clients ? allocate_clients(writer_count) : uint64_t{burst_index} * writer_count;
    TaskPool pool(seeds_(), writer_count, std::bind_front(pattern.make_task, tree));
    const uint64_t count =
        count_burst_steps(pool, pattern, std::llround(options_.burst_rate * active_us / 1e6));
    return {fmt::format("burst{}", burst_index + 1), count,
            [=, draw_active_us = make_arrival_process(seeds_(), count, active_us)]() mutable {
              const int64_t offset_us = draw_active_us();
              return start_us + offset_us + offset_us / pulse_us * pulse_us;
            },
            [=](int64_t) mutable {
              ClientStep next = pool.draw_step();
              const uint64_t client = first_writer + next.client;
              next.client = has_new_clients ? client : client % client_count;
              return next;
            }};
  }

  const WorkloadOptions& options_;
  RandomEngine seeds_;
  WorkloadWriter writer_;
  uint32_t next_new_client_;
  std::vector<Stream> streams_;
};

}  // namespace

std::span<const WorkloadKind> list_workload_kinds() {
  static const std::vector<WorkloadKind> kKinds = {
      {"task-directories", "each task fills a new directory", &kTaskDirectoriesPattern, {}},
      {"populated-tree",
       "bursts into trees that already hold a million files",
       &kPopulatedTreePattern,
       {.burst_file_count = 1'000'000}},
      {"flat-empty", "each burst writes into one empty directory", &kFlatDirectoryPattern, {}},
      {"flat-populated",
       "each burst writes into one directory of a million files",
       &kFlatDirectoryPattern,
       {.burst_file_count = 1'000'000}},
      {"flat-listed",
       "creates, renames and listings in one directory of 100,000 files",
       &kFlatRenamePattern,
       {.burst_file_count = 100'000, .burst_listing_rate = 2}},
      {"write-rename", "files and directories are published by rename", &kWriteRenamePattern, {}},
      {"hard-links", "tasks link four shared inodes", &kHardLinksPattern, {}},
      {"ancestor-rename",
       "an ancestor of the writers' paths is renamed every 200 ms",
       &kAncestorRenamePattern,
       {}},
      {"overlapping",
       "up to three bursts at a time",
       &kTaskDirectoriesPattern,
       {.burst_count = 5, .burst_interval_seconds = 1}},
      {"pulsing",
       "bursts switch on and off every 250 ms",
       &kTaskDirectoriesPattern,
       {.pulse_seconds = 0.25}},
      {"purge", "tasks list and remove old directories", &kPurgePattern, {}},
      {"creates", "bursts of nothing but creates in existing directories", &kCreatesPattern, {}},
      {"steady",
       "even background traffic and no burst",
       nullptr,
       {.minimum_seconds = 20, .zipf_exponent = 0, .burst_count = 0}},
      {"races",
       "all calls on a few names, for the linearizability checker",
       nullptr,
       {.root = "/races",
        .client_count = 8,
        .background_rate = 2000,
        .minimum_seconds = 10,
        .burst_count = 0},
       /*has_racing_background=*/true}};
  return kKinds;
}

const WorkloadKind& find_workload_kind(std::string_view name) {
  std::string names;
  for (const WorkloadKind& kind : list_workload_kinds()) {
    if (kind.name == name) return kind;
    names += fmt::format(" {}", kind.name);
  }
  throw std::invalid_argument(
      fmt::format("unknown workload \"{}\", expected one of:{}", escape_text(name), names));
}

std::string get_burst_root(const WorkloadOptions& options, uint32_t burst_index) {
  // Bursts start in the least popular project, whose owner has had no reason to split it.
  const uint32_t project = options.project_count - 1 - burst_index % options.project_count;
  return fmt::format("{}/job-{}", get_project_path(options, project), burst_index + 1);
}

WorkloadSize generate_workload(const WorkloadKind& kind, const WorkloadOptions& options,
                               const std::filesystem::path& directory) {
  validate_options(kind, options);
  std::filesystem::create_directories(directory);
  WorkloadGenerator generator(options, directory);
  if (kind.has_racing_background) {
    generator.add_racing_background();
  } else {
    generator.add_project_background();
  }
  for (uint32_t index = 0; index < options.burst_count; ++index) {
    generator.add_burst(*kind.burst_pattern, index);
  }
  return generator.write_operations();
}

}  // namespace canopy
