// Times each operation through the library and the command line, and prints a Markdown table.
// Usage: operation_benchmark CANOPY_PROGRAM ENTRY_COUNT, with CANOPY_CONFIG naming a new cluster.
#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>

#include "base/check.h"
#include "canopy/client.h"

namespace canopy {
namespace {

using Arguments = std::vector<std::string>;

constexpr int kLibraryCallCount = 201;
constexpr int kCommandCount = 5;
constexpr int kPathDepth = 30;
constexpr int kSmallDirectorySize = 10;

double measure_median_ms(int run_count, const std::function<void(int)>& run) {
  std::vector<std::chrono::duration<double, std::milli>> durations;
  for (int index = 0; index < run_count; ++index) {
    const auto start = std::chrono::steady_clock::now();
    run(index);
    durations.emplace_back(std::chrono::steady_clock::now() - start);
  }
  std::sort(durations.begin(), durations.end());
  return durations[run_count / 2].count();
}

std::string format_duration(double duration_ms) {
  return fmt::format("{:.{}f}", duration_ms, duration_ms < 10 ? 2 : 0);
}

void print_row(std::string_view operation, std::string_view library, std::string_view command) {
  fmt::print("| {} | {} | {} |\n", operation, library, command);
  std::fflush(stdout);
}

void check_response(const Response& response, size_t expected_entry_count = 0) {
  CHECK_INVARIANT(response.error == 0 && response.entries.size() == expected_entry_count,
                  "error={} entry_count={}, expected {} entries", response.error,
                  response.entries.size(), expected_entry_count);
}

class OperationBenchmark {
 public:
  OperationBenchmark(std::string program, const char* configuration_file, size_t entry_count)
      : program_(std::move(program)), entry_count_(entry_count), connection_(configuration_file) {}

  void run_all_rows() {
    run_command(
        {"bench", "load", "--root", "/flat", "--flat", "--files", std::to_string(entry_count_)});
    run_command({"bench", "load", "--root", "/tree", "--files", std::to_string(entry_count_ / 5)});
    print_row(fmt::format("N = {}", entry_count_), "library, ms", "command, ms");
    print_row("---", "---", "---");
    measure_path_operations();
    measure_entry_operations();
    measure_batches();
    measure_listings();
    measure_command("find, N entries of one directory", {"fs", "find", "/flat"});
    measure_command("find, N/5 files, 10 per directory", {"fs", "find", "/tree"});
    measure_command("rm -r, N/5 files, 10 per directory", {"fs", "rm", "-r", "/tree"});
    measure_command("rm -r, N entries of one directory", {"fs", "rm", "-r", "/flat"});
  }

 private:
  void run_command(Arguments arguments) {
    std::vector<char*> pointers = {program_.data()};
    for (std::string& argument : arguments) pointers.push_back(argument.data());
    pointers.push_back(nullptr);
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);
    pid_t pid = 0;
    int status = -1;
    const int error =
        posix_spawn(&pid, program_.c_str(), &actions, nullptr, pointers.data(), environ);
    posix_spawn_file_actions_destroy(&actions);
    if (error == 0) waitpid(pid, &status, 0);
    CHECK_INVARIANT(status == 0, "`{} {} {}` failed: error={} status={}", program_, arguments[0],
                    arguments[1], error, status);
  }

  void measure_command(std::string_view operation, const Arguments& arguments,
                       const std::function<void(int)>& call_library = nullptr) {
    const std::string library =
        call_library ? format_duration(measure_median_ms(1, call_library)) : "";
    print_row(operation, library,
              format_duration(measure_median_ms(1, [&](int) { run_command(arguments); })));
  }

  // Each run replaces "{}" in the paths by its own name, which is the same in every row.
  void measure_request(std::string_view operation, const Request& request,
                       const Arguments& arguments) {
    const double library_ms = measure_median_ms(kLibraryCallCount, [&](int index) {
      Request named = request;
      named.location.path = fmt::format(fmt::runtime(request.location.path), index);
      named.destination.path = fmt::format(fmt::runtime(request.destination.path), index);
      check_response(client_.issue_request(named),
                     request.operation == Operation::kReaddir ? kSmallDirectorySize : 0);
    });
    const double command_ms = measure_median_ms(kCommandCount, [&](int index) {
      Arguments named = {"fs"};
      for (const std::string& argument : arguments) {
        named.push_back(fmt::format(fmt::runtime(argument), kLibraryCallCount + index));
      }
      run_command(named);
    });
    print_row(operation, format_duration(library_ms), format_duration(command_ms));
  }

  void measure_path_operations() {
    std::string directory;
    for (int depth = 1; depth < kPathDepth; ++depth) {
      check_response(client_.make_directory(directory += "/level"));
    }
    const PathArgument file = directory + "/{}";
    measure_request("create at depth 30", {Operation::kCreate, file}, {"create", file.path});
    measure_request("stat at depth 30", {Operation::kStat, file}, {"stat", file.path});
    const PathArgument small = "/tree/g000/d000";
    measure_request("list 10 entries", {Operation::kReaddir, small}, {"ls", small.path});
  }

  void measure_entry_operations() {
    using enum Operation;
    const PathArgument file = "/flat/file-{}";
    const PathArgument other = "/flat/other-{}";
    measure_request("create", {.operation = kCreate, .location = file, .mode = 0644},
                    {"create", file.path});
    measure_request("stat", {kStat, file}, {"stat", file.path});
    measure_request("stat of the directory", {kStat, {{}, "/flat"}}, {"stat", "/flat"});
    measure_request("set xattr",
                    {.operation = kSetXattr, .location = file, .name = "user.a", .value = "v"},
                    {"xattr", "set", file.path, "user.a", "v"});
    measure_request("get xattr", {.operation = kGetXattr, .location = file, .name = "user.a"},
                    {"xattr", "get", file.path, "user.a"});
    measure_request("rename", {kRename, file, other}, {"mv", file.path, other.path});
    measure_request("link", {kLink, other, file}, {"ln", other.path, file.path});
    measure_request("unlink of a second link", {kUnlink, file}, {"rm", file.path});
    measure_request("unlink", {kUnlink, other}, {"rm", other.path});
    measure_request("mkdir", {.operation = kMkdir, .location = file, .mode = 0755},
                    {"mkdir", file.path});
    measure_request("rename of a directory", {kRename, file, other}, {"mv", file.path, other.path});
    measure_request("rmdir", {kRmdir, other}, {"rmdir", other.path});
  }

  void measure_batches() {
    for (const auto& [operation, name] : {std::pair(Operation::kCreate, "create"),
                                          {Operation::kStat, "stat"},
                                          {Operation::kUnlink, "rm"}}) {
      Batch batch;
      Arguments arguments = {"fs", name};
      for (size_t index = 0; index < entry_count_ / 1000; ++index) {
        batch.issue_request({operation, {{}, fmt::format("/flat/batch-{}", index)}});
        arguments.push_back(fmt::format("/flat/argument-{}", index));
      }
      measure_command(fmt::format("{} of N/1000 paths at once", name), arguments, [&](int) {
        for (const Response& response : client_.execute_batch(batch)) check_response(response);
      });
    }
  }

  void measure_listings() {
    measure_command("list N entries", {"fs", "ls", "/flat"},
                    [&](int) { check_response(client_.list_directory("/flat"), entry_count_); });
    measure_command("list N entries with attributes", {"fs", "ls", "-l", "/flat"}, [&](int) {
      check_response(client_.list_directory("/flat", kWithAttributes), entry_count_);
    });
    measure_command("list N entries as JSON", {"fs", "ls", "--json", "/flat"});
  }

  std::string program_;
  size_t entry_count_;
  ClusterConnection connection_;
  Client client_ = connection_.make_client();
};

}  // namespace
}  // namespace canopy

int main(int argument_count, char** arguments) {
  const char* configuration_file = std::getenv("CANOPY_CONFIG");
  const size_t entry_count = argument_count == 3 ? std::strtoull(arguments[2], nullptr, 10) : 0;
  if (entry_count < 1000 || configuration_file == nullptr) {
    std::fputs(
        "usage: CANOPY_CONFIG=FILE operation_benchmark CANOPY_PROGRAM ENTRY_COUNT (1000 or more)\n",
        stderr);
    return 2;
  }
  canopy::OperationBenchmark(arguments[1], configuration_file, entry_count).run_all_rows();
}
