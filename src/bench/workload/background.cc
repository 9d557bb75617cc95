#include "bench/workload/background.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace canopy {
namespace {

using enum TraceCall;

constexpr uint64_t kRaceDirectoryCount = 4;

std::string get_sample_file(const std::string& directory, uint64_t index) {
  return fmt::format("{}/reads-lane-{:04}.fastq.gz", directory, index);
}

WorkloadTask make_write_task(const std::string& input, const std::string& output,
                             const std::string& result, RandomEngine& random) {
  const std::string size = std::to_string(draw_index(random, 1 << 30));
  switch (draw_index(random, 8)) {
    case 0:
      return {{{kSymlink, output, input}, {kReadlink, output}, {kUnlink, output}}};
    case 1:
      return {{{kLink, input, output}, {kStat, output}, {kUnlink, output}}};
    case 2:
      return {{{kMkdir, output},
               {kCreate, output + "/log"},
               {kUnlink, output + "/log"},
               {kRmdir, output}}};
    case 3:
    case 4:
      return {{{kCreate, result + ".tmp"},
               {kTruncate, result + ".tmp", size},
               {kRename, result + ".tmp", result},
               {kChmod, result, "444"}}};
    default:
      return {{{kCreate, output}, {kStat, output}, {kUnlink, output}}};
  }
}

// Mostly ends in one of `usual_names`, so that a large share of the calls succeed.
std::string draw_race_path(const std::string& root, std::string_view usual_names,
                           RandomEngine& random) {
  const auto draw_name = [&](std::string_view names) {
    return std::string{'/', names[draw_index(random, names.size())]};
  };
  std::string path = fmt::format("{}/d{}", root, draw_index(random, kRaceDirectoryCount));
  for (int depth = 0; depth < 2 && draw_index(random, 3) == 0; ++depth) path += draw_name("ab");
  return path + draw_name(draw_index(random, 16) == 0 ? "abxy" : usual_names);
}

}  // namespace

std::string get_project_path(const WorkloadOptions& options, uint64_t project) {
  return fmt::format("{}/p{:03}", options.root, project);
}

ZipfDistribution::ZipfDistribution(uint64_t rank_count, double exponent) {
  double total_weight = 0;
  for (uint64_t rank = 0; rank < rank_count; ++rank) {
    total_weight += std::pow(rank + 1, -exponent);
    cumulative_weights_.push_back(total_weight);
  }
}

uint64_t ZipfDistribution::draw_rank(RandomEngine& random) const {
  const double weight = draw_fraction(random) * cumulative_weights_.back();
  return std::lower_bound(cumulative_weights_.begin(), cumulative_weights_.end(), weight) -
         cumulative_weights_.begin();
}

ProjectTraffic::ProjectTraffic(const WorkloadOptions& options)
    : options_(options),
      sample_count_(
          std::max<uint64_t>(1, options.file_count / kFilesPerDirectory / options.project_count)),
      project_distribution_(options.project_count, options.zipf_exponent),
      sample_distribution_(sample_count_, options.zipf_exponent) {}

std::string ProjectTraffic::get_sample_directory(uint64_t project, uint64_t sample) const {
  return fmt::format("{}/samples/s{:04}", get_project_path(options_, project), sample);
}

void ProjectTraffic::write_setup(WorkloadWriter& writer) const {
  for (uint32_t project = 0; project < options_.project_count; ++project) {
    for (const char* suffix : {"", "/results", "/samples"}) {
      writer.add_setup_entry('d', get_project_path(options_, project) + suffix);
    }
    for (uint64_t sample = 0; sample < sample_count_; ++sample) {
      const std::string directory = get_sample_directory(project, sample);
      writer.add_setup_entry('d', directory);
      for (uint64_t index = 0; index < kFilesPerDirectory; ++index) {
        writer.add_setup_entry('f', get_sample_file(directory, index));
      }
    }
  }
}

WorkloadTask ProjectTraffic::make_task(uint64_t task_index, RandomEngine& random) const {
  const uint64_t project = project_distribution_.draw_rank(random);
  const std::string directory =
      get_sample_directory(project, sample_distribution_.draw_rank(random));
  const std::string file = get_sample_file(directory, draw_index(random, kFilesPerDirectory));
  const uint64_t percentile = draw_index(random, 100);
  if (percentile < 73) return {{{kStat, file}}};
  if (percentile < 79) return {{{kStat, directory}}};
  if (percentile < 88) return {{{kStat, file + ".idx", "-", "ENOENT"}}};
  if (percentile < 92) return {{{kReaddir, directory}}};
  if (percentile < 96) return {{{kMkdir, directory, "-", "EEXIST"}}};
  return make_write_task(
      file, fmt::format("{}/work-{}", directory, task_index),
      fmt::format("{}/results/calls-{}.vcf", get_project_path(options_, project), task_index),
      random);
}

void write_race_setup(const std::string& root, WorkloadWriter& writer) {
  for (uint64_t index = 0; index < kRaceDirectoryCount; ++index) {
    const std::string directory = fmt::format("{}/d{}", root, index);
    writer.add_setup_entry('d', directory);
    writer.add_setup_entry('d', directory + "/a");
    writer.add_setup_entry('f', directory + "/x");
  }
}

WorkloadTask make_race_task(const std::string& root, RandomEngine& random) {
  constexpr std::string_view kLookupResults = "OK|ENOENT|ENOTDIR|ELOOP";
  constexpr std::string_view kCreationResults = "OK|ENOENT|ENOTDIR|ELOOP|EEXIST";
  constexpr std::string_view kUnlinkResults = "OK|ENOENT|ENOTDIR|ELOOP|EISDIR";
  constexpr std::string_view kRenameResults = "OK|ENOENT|ENOTDIR|ELOOP|EISDIR|EINVAL|ENOTEMPTY";
  // No target leaves `root`, and every mode keeps the owner's access.
  constexpr std::array kTargets = {"a", "x", "../d0", "../d1/a"};
  constexpr std::array kModes = {"700", "750", "755", "775"};

  const std::string file = draw_race_path(root, "xy", random);
  const std::string other_file = draw_race_path(root, "xy", random);
  const std::string directory = draw_race_path(root, "ab", random);
  const std::string other_directory = draw_race_path(root, "ab", random);
  const std::vector<TaskStep> choices = {
      {kStat, file, "-", kLookupResults},
      {kStat, other_file, "-", kLookupResults},
      {kStat, directory, "-", kLookupResults},
      {kReaddir, directory, "-", kLookupResults},
      {kReaddir, file.substr(0, file.rfind('/')), "-", kLookupResults},
      {kReadlink, file, "-", "OK|ENOENT|ENOTDIR|ELOOP|EINVAL"},
      {kCreate, file, "-", kCreationResults},
      {kCreate, other_file, "-", kCreationResults},
      {kMkdir, directory, "-", kCreationResults},
      {kMkdir, other_directory, "-", kCreationResults},
      {kSymlink, file, kTargets[draw_index(random, kTargets.size())], kCreationResults},
      {kLink, file, other_file, "OK|ENOENT|ENOTDIR|ELOOP|EEXIST|EPERM"},
      {kUnlink, file, "-", kUnlinkResults},
      {kUnlink, other_file, "-", kUnlinkResults},
      {kUnlink, directory, "-", kUnlinkResults},
      {kRmdir, directory, "-", "OK|ENOENT|ENOTDIR|ELOOP|ENOTEMPTY"},
      {kRename, file, other_file, kRenameResults},
      {kRename, file, directory, kRenameResults},
      {kRename, directory, other_directory, kRenameResults},
      {kTruncate, file, std::to_string(draw_index(random, 1 << 30)), kUnlinkResults},
      {kChmod, file, kModes[draw_index(random, kModes.size())], kLookupResults},
      {kChmod, directory, kModes[draw_index(random, kModes.size())], kLookupResults}};
  return {{choices[draw_index(random, choices.size())]}};
}

}  // namespace canopy
