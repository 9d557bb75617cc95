#include "simulation/simulated_mount.h"

namespace canopy::simulation {
namespace {

void require_ok(Status status) {
  if (!status.is_ok()) throw SimulationFailure(fmt::format("mount task: error={}", status.error));
}

}  // namespace

std::vector<SessionId> fill_first_partition(SimulatedCluster& cluster) {
  const RenewSession call{.timeout_ms = kSessionTimeout / kMillisecond, .data_directory_id = 1};
  std::vector<Future<Response>> futures(kMaxFirstPartitionSize);
  for (Future<Response>& future : futures)
    future =
        cluster.get_client().start_request(make_mount_request(get_session_table_handle(), call));
  std::vector<SessionId> sessions;
  for (const Future<Response>& future : futures) {
    const auto status = decode<SessionStatus>(cluster.wait_for_response(future).value);
    if (!status.is_redirect()) sessions.push_back(status.session);
  }
  return sessions;
}

SimulatedMount::SimulatedMount(SimulatedCluster& cluster, SimulatedClient& client,
                               const fuse::DataDirectory& data)
    : session(*this, client.get_host(), kSessionTimeout, /*data_directory_id=*/1),
      page_tokens(data, /*max_baseline_bytes=*/UINT64_MAX),
      files({*this, data, session, inodes, page_tokens}),
      reclaimer({*this, data, session, inodes, page_tokens}),
      cluster_(cluster),
      client_(client) {
  require_ok(session.renew_session(*this));
}

fuse::PendingResponse SimulatedMount::start_request(Request request) {
  const Future<Response> future = client_.start_request(std::move(request));
  on_request();
  std::promise<Response> promise;
  promise.set_value(cluster_.wait_for_response(future));
  return promise.get_future();
}

Result<OpenFilePointer> SimulatedMount::open_file(Request request) {
  const uint64_t sequence = session.get_status().sequence;
  ASSIGN_OR_RETURN(response, execute_request(*this, std::move(request)));
  inodes.add_reference({response.handle, response.attributes, sequence});
  return files.open_file(*this, response.attributes.inode_number);
}

Result<OpenFilePointer> SimulatedMount::create_empty_file(const std::string& path) {
  const Registration writer = files.make_writer_registration();
  Request request = make_create(path);
  request.flags |= kWithContents;
  request.value = encode(RegisterWriter{writer});
  ASSIGN_OR_RETURN(file, open_file(std::move(request)));
  file->writer.adopt_registration(writer, {}, /*mode=*/0);
  return file;
}

Status SimulatedMount::write_text(fuse::OpenFile& file, std::string_view text, uint64_t offset,
                                  const Credentials& user) {
  return file.write_bytes(*this, user, {text, offset}).get_status();
}

Result<Attributes> SimulatedMount::stat_file(const std::string& path) {
  ASSIGN_OR_RETURN(response, execute_request(*this, make_stat(path)));
  inodes.add_reference({response.handle, response.attributes});
  return files.report_attributes(*this, *this, response.attributes.inode_number);
}

Result<OpenFilePointer> SimulatedMount::create_file(const std::string& path) {
  ASSIGN_OR_RETURN(file, create_empty_file(path));
  Status status = write_text(*file, std::to_string(file->get_inode_number()));
  if (status.is_ok()) status = file->writer.settle_writes(*this, fuse::WriterRelease::kNever);
  if (status.is_ok()) return file;
  std::ignore = files.close_file(*this, file);
  return status;
}

Result<bool> SimulatedMount::verify_contents(fuse::OpenFile& file) {
  std::array<char, 32> buffer{};
  ASSIGN_OR_RETURN(size, file.read_bytes(*this, buffer, 0));
  return std::string_view(buffer.data(), size) == std::to_string(file.get_inode_number());
}

Status SimulatedMount::scan_orphans() {
  while (true) {
    ASSIGN_OR_RETURN(has_next_page, reclaimer.scan_page(*this));
    if (!has_next_page) return {};
  }
}

void SimulatedMount::run_periodic_tasks() {
  require_ok(session.renew_session(*this));
  require_ok(files.register_files(*this, session.get_status().sequence));
  require_ok(files.settle_open_files(*this));
  require_ok(files.settle_abandoned_files(*this));
  require_ok(scan_orphans());
}

}  // namespace canopy::simulation
