#include "import/importer.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <deque>
#include <future>

#include "fuse/storage_check.h"
#include "import/import_exclusion.h"
#include "import/incomplete_files.h"
#include "import/object_transfer.h"
#include "import/scan_round.h"
#include "import/source_comparison.h"
#include "io/configuration.h"
#include "io/files.h"
#include "model/acl.h"
#include "model/mount_messages.h"

namespace canopy::importer {
namespace {

namespace fs = std::filesystem;

// Per thread. See journal/import.md.
constexpr size_t kMaxPendingRoundCount = 4;
constexpr std::chrono::seconds kProbeInterval{1};

template <typename T>
T get_or_throw(Result<T> result, const fs::path& path) {
  throw_on_error(result.get_status().error, path);
  return std::move(result.get_value());
}

SourceEntry read_source_root(const ImportOptions& options) {
  const fs::path& path = options.source;
  const FileDescriptor directory = open_file(path, O_RDONLY | O_DIRECTORY);
  SourceEntry root = get_or_throw(read_source_entry(directory.get()), path);
  XattrReader reader(/*may_change_working_directory=*/false);
  throw_on_error(reader.select_directory(directory).error, path);
  throw_on_error(reader.read_xattrs(".", options.skipped_xattr_prefixes, root).error, path);
  return root;
}

// Like the first mount, the first import determines the cluster's data directory.
void check_data_directory(RequestPipeline& pipeline, const fuse::DataDirectory& data) {
  const auto open_session = [&](bool has_objects) {
    const RenewSession call{
        .timeout_ms = 1000, .data_directory_id = data.get_id(), .has_objects = has_objects};
    const Response response =
        pipeline.execute_request(make_mount_request(get_session_table_handle(), call));
    throw_on_error(response.error, data.get_path());
    return decode<SessionStatus>(response.value);
  };
  SessionStatus status = open_session(/*has_objects=*/false);
  if (status.requires_objects) {
    data.check_has_objects();
    status = open_session(/*has_objects=*/true);
  }
  if (status.data_directory_id != data.get_id()) {
    throw ConfigurationError(
        fmt::format("{} is not this cluster's data directory: its id is {}, expected {}",
                    data.get_path().native(), data.get_id(), status.data_directory_id));
  }
  if (status.is_redirect()) return;
  pipeline.execute_request(
      make_mount_request(get_session_table_handle(), CloseSession{status.session}));
}

bool is_directory_empty(RequestPipeline& pipeline, const Handle& handle, const std::string& path) {
  for (Request request{.operation = Operation::kReaddir, .location = {handle, {}}, .limit = 1};;) {
    const Response page = pipeline.execute_request(request);
    throw_on_error(page.error, path);
    if (!page.entries.empty() || page.next_cookie == 0) return page.entries.empty();
    request.cookie = page.next_cookie;
  }
}

void restrict_to_root(RequestPipeline& pipeline, const Handle& handle, const std::string& path) {
  const Request request{.operation = Operation::kSetattr,
                        .location = {handle, {}},
                        .flags = kSetMode | kSetUid | kSetGid,
                        .mode = S_IRWXU};
  throw_on_error(pipeline.execute_request(request).error, path);
}

// Accepts an existing directory.
Response create_destination(RequestPipeline& pipeline, const std::string& path) {
  Response directory = pipeline.execute_request(
      {.operation = Operation::kMkdir, .location = {{}, path}, .mode = S_IRWXU});
  if (directory.error == EEXIST)
    directory = pipeline.execute_request({Operation::kStat, {{}, path}});
  throw_on_error(directory.error, path);
  throw_on_error(S_ISDIR(directory.attributes.mode) ? 0 : ENOTDIR, path);
  return directory;
}

// Marks the destination as an unfinished import of this run, and returns the mark.
std::string mark_destination(RequestPipeline& pipeline, const ImportOptions& options,
                             const SourceEntry& root, const Handle& handle) {
  const std::string& path = options.destination;
  Request request{
      .operation = Operation::kGetXattr, .location = {handle, {}}, .name = kImportXattrName};
  const Response mark = pipeline.execute_request(request);
  if (mark.error == ENODATA) {
    throw_on_error(is_directory_empty(pipeline, handle, path) ? 0 : ENOTEMPTY, path);
  } else if (get_marked_source(mark.value) != options.source) {
    throw_on_error(mark.error, path);
    throw std::runtime_error(fmt::format("{:?} holds an unfinished import of {:?}", path,
                                         get_marked_source(mark.value)));
  }
  const RootMatch match = check_marked_root(mark.value, root);
  const ImportProgress progress = get_marked_progress(mark.value);
  if (progress.is_publishing && progress.may_have_adopted && !options.adopts_contents) {
    throw std::runtime_error(fmt::format(
        "{:?} shares files with the source, and may be in use; finish it with --adopt", path));
  }
  if (mark.error == 0 && !progress.is_publishing && match != RootMatch::kInode &&
      !options.accepts_changed_source) {
    check_source_has_imported_entries(options, {options.source, root.id, root.mtime_ns, handle},
                                      /*compares_files=*/match == RootMatch::kInodeNumber);
  }
  request.operation = Operation::kSetXattr;
  request.flags = mark.error == ENODATA ? kExclusive : kMustExist;
  request.value = set_marked_progress(
      make_import_mark(options.source, root),
      {options.adopts_contents || progress.may_have_adopted, progress.is_publishing});
  throw_on_error(pipeline.execute_request(request).error, path);
  return request.value;
}

bool may_publish(const ImportContext& context) {
  return context.options.ignores_problems || context.counters.problem_count == 0;
}

void replace_mark(ImportContext& context, RequestPipeline& pipeline, const ImportItem& root,
                  std::string mark) {
  const Request request{.operation = Operation::kSetXattr,
                        .location = root.get_location(),
                        .flags = kMustExist,
                        .name = kImportXattrName,
                        .value = std::move(mark)};
  throw_on_error(pipeline.execute_request(request).error, context.options.destination);
}

// Gives the destination the attributes of `root`, unless there is a problem. Returns whether it
// did. `mark` is the current one.
bool publish_destination(ImportContext& context, RequestPipeline& pipeline, ImportItem root,
                         const std::string& mark) {
  const std::string& path = context.options.destination;
  if (!may_publish(context)) return false;
  EntryWriter writer(context);
  // The access ACL is the first change that can admit a user, and the last one that can fail.
  ImportItem private_root = root;
  private_root.source.uid = 0;
  private_root.source.mode &= ~(S_IRWXG | S_IRWXO);
  const auto is_access_acl = [](const Xattr& xattr) { return xattr.name == kAccessAclXattr; };
  const ImportProgress progress = get_marked_progress(mark);
  if (!progress.is_publishing) {
    std::erase_if(private_root.source.xattrs, is_access_acl);
    writer.set_attributes(private_root);
    writer.replace_xattrs(private_root);
    writer.flush_requests();
    if (!may_publish(context)) return false;
    replace_mark(
        context, pipeline, root,
        set_marked_progress(mark, {context.options.adopts_contents, /*is_publishing=*/true}));
  }
  private_root.source.xattrs = root.source.xattrs;
  std::erase_if(private_root.source.xattrs, std::not_fn(is_access_acl));
  const uint64_t problem_count = context.counters.problem_count;
  writer.set_xattrs(private_root);
  writer.flush_requests();
  if (!may_publish(context)) {
    replace_mark(context, pipeline, root, mark);
    return false;
  }
  if (context.counters.problem_count > problem_count) root.source.mode = private_root.source.mode;
  writer.set_attributes(root);
  writer.flush_requests();
  if (!may_publish(context)) return false;
  const Request request{.operation = Operation::kRemoveXattr,
                        .location = root.get_location(),
                        .name = kImportXattrName};
  throw_on_error(pipeline.execute_request(request).error, path);
  return true;
}

// Keeps further entries out of a data directory that the import has filled.
void probe_directories_if_due(ImportContext& context) {
  const auto now = std::chrono::steady_clock::now();
  auto previous = context.probe_time.load();
  if (now - previous >= kProbeInterval && context.probe_time.compare_exchange_strong(previous, now))
    context.directories.probe_directories();
}

// A file without its contents is removed again.
void run_transfer(ImportContext& context, const TransferTask& files) {
  const std::vector<Status> statuses = transfer_objects(context, files);
  probe_directories_if_due(context);
  EntryWriter writer(context);
  for (size_t index = 0; index < files.size(); ++index) {
    if (statuses[index].is_ok()) continue;
    for (const ImportItem& item : files[index].names) {
      context.report_write_problem(
          {item.get_source_path(), "cannot copy the contents", statuses[index].error});
      writer.remove_entry(item, {.inode_number = item.destination.inode_number, .mode = S_IFREG});
      --context.counters.entry_count;
      if (item.is_from_earlier_run) --context.counters.existing_entry_count;
    }
  }
  writer.flush_requests();
}

// Reads the next rounds while the cluster commits the earlier ones. Returns when none is pending.
void run_scans(ImportContext& context, size_t thread_index, XattrReader& xattr_reader,
               ScanTask first_task) {
  std::deque<ScanRound> rounds;
  rounds.emplace_back(context, thread_index, xattr_reader).scan_tasks(std::move(first_task));
  while (!rounds.empty()) {
    for (ScanRound& round : rounds) round.poll_requests();
    const bool may_scan = rounds.size() < kMaxPendingRoundCount && !rounds.front().poll_requests();
    if (auto task = may_scan ? context.tasks.try_start_scan(thread_index) : std::nullopt) {
      rounds.emplace_back(context, thread_index, xattr_reader).scan_tasks(std::move(*task));
    } else {
      rounds.front().finish_tasks();
      rounds.pop_front();
      context.tasks.finish_round();
    }
  }
}

void run_worker(ImportContext& context, size_t thread_index, bool is_own_thread) {
  XattrReader xattr_reader(is_own_thread);
  while (std::optional<ImportTask> task = context.tasks.wait_for_task(thread_index)) {
    if (auto* scan = std::get_if<ScanTask>(&*task)) {
      run_scans(context, thread_index, xattr_reader, std::move(*scan));
    } else {
      run_transfer(context, std::get<TransferTask>(*task));
      context.tasks.finish_round();
    }
  }
}

// Returns when no task remains.
void run_workers(ImportContext& context) {
  if (context.options.thread_count == 1) return run_worker(context, 0, /*is_own_thread=*/false);
  std::vector<std::future<void>> workers(context.options.thread_count);
  for (size_t index = 0; index < workers.size(); ++index) {
    workers[index] = std::async(std::launch::async, [&context, index] {
      try {
        run_worker(context, index, /*is_own_thread=*/true);
      } catch (const std::future_error&) {
        return;  // The thread that has broken its promise of a LinkTarget throws the cause.
      } catch (...) {
        context.tasks.cancel_tasks();
        throw;
      }
    });
  }
  for (std::future<void>& worker : workers) worker.get();
}

}  // namespace

bool import_tree(ImportOptions options, const fuse::DataDirectory& data, ImportCounters& counters) {
  options.source = fs::canonical(options.source);
  SourceEntry source = read_source_root(options);
  if (std::ranges::count(source.xattrs, kImportXattrName, &Xattr::name) > 0)
    throw std::runtime_error("the source is an unfinished import");
  fuse::check_storage(data, options.trusts_unknown_storage);
  fuse::DataDirectorySet directories(data, [&](const fuse::DataDirectory& added) {
    fuse::check_storage(added, options.trusts_unknown_storage);
  });
  ImportContext context{options, directories, counters};
  for (const fuse::DataDirectory* directory : directories.open_directories()) {
    const fs::path path = fs::canonical(directory->get_path());
    const FileId id = get_or_throw(read_source_entry(AT_FDCWD, path), path).id;
    context.data_directory_ids.push_back(id);
    if ((options.source / "").native().starts_with((path / "").native()))
      throw std::runtime_error("the source is inside " + directory->get_path().native());
    if (options.adopts_contents && !context.adopting_directory && source.id.device == id.device)
      context.adopting_directory = directory->get_index();
  }
  if (options.adopts_contents && !context.adopting_directory)
    throw std::runtime_error("--adopt needs the source and the data directory on one file system");
  directories.probe_directories();

  RequestPipeline pipeline(options);
  check_data_directory(pipeline, data);
  const Response destination = create_destination(pipeline, options.destination);
  const FileDescriptor lock =
      lock_destination(data, destination.attributes.inode_number, options.destination);
  const std::string mark = mark_destination(pipeline, options, source, destination.handle);
  add_mark_check(options, destination.handle, mark);
  const auto root = std::make_shared<ImportDirectory>(
      ImportDirectory{options.source, source.id, source.mtime_ns, destination.handle});
  const ImportItem root_item{root, std::move(source)};
  if (get_marked_progress(mark).is_publishing)
    return publish_destination(context, pipeline, root_item, mark);
  restrict_to_root(pipeline, destination.handle, options.destination);
  const bool is_resumed = !is_directory_empty(pipeline, root->handle, options.destination);
  context.tasks.push_scans(0, {{root}});
  run_workers(context);
  std::vector<ImportedFile> files = context.hard_links.take_remaining_files();
  std::erase_if(files, [](const auto& file) { return file.names.front().source.size == 0; });
  context.tasks.push_transfers(std::move(files));
  run_workers(context);
  const bool undoes_adoption =
      get_marked_progress(mark).may_have_adopted && !options.adopts_contents;
  if (is_resumed) remove_incomplete_files(context, root, undoes_adoption);
  // Makes the names of the objects durable, including those from an earlier run.
  if (is_resumed || counters.copied_file_count + counters.adopted_file_count > 0) {
    for (const fuse::DataDirectory* directory : directories.open_directories()) {
      const fs::path& path = directory->get_path();
      check_system_call(syncfs(open_file(path, O_RDONLY | O_DIRECTORY).get()), path.native());
    }
  }
  return publish_destination(context, pipeline, root_item, mark);
}

}  // namespace canopy::importer
