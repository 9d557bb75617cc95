// canopy fs stat | ls | readlink.
#include <fmt/core.h>
#include <sys/stat.h>

#include "cli/attribute_output.h"
#include "cli/fs_commands.h"
#include "cli/sorted_listing.h"
#include "client/directory_reader.h"

namespace canopy {
namespace {

// A JSON object with one field, and without its closing brace.
std::string begin_json_object(const std::string& field, const std::string& bytes) {
  std::string text = "{";
  append_bytes_member(text, field, bytes);
  return text;
}

std::string format_attributes_json(const std::string& name_field, const std::string& name,
                                   const Attributes& attributes) {
  std::string text;
  append_attributes_json(text, name_field, name, attributes);
  return text;
}

std::string format_attributes(const std::string& path, const Attributes& attributes) {
  return fmt::format(
      "path:  {}\ntype:  {}\ninode: {}\nmode:  {:04o} ({})\nnlink: {}\nuid:   {}\ngid:   {}\n"
      "size:  {}\natime: {}\nmtime: {}\nctime: {}",
      format_name(path), get_file_type_name(attributes.mode).word, attributes.inode_number,
      attributes.mode & ALLPERMS, format_mode(attributes.mode), attributes.link_count,
      attributes.uid, attributes.gid, attributes.size, format_timestamp(attributes.atime_ns),
      format_timestamp(attributes.mtime_ns), format_timestamp(attributes.ctime_ns));
}

std::string format_long_entry(const DirectoryEntry& entry) {
  if (!entry.attributes) {
    return fmt::format("{:?<10} {}", get_file_type_name(entry.file_type).letter,
                       format_name(entry.name));
  }
  std::string line;
  append_long_columns(line, *entry.attributes);
  return line + format_name(entry.name);
}

void run_stat(ClientSession& session, const FsArguments& arguments) {
  const auto print_attributes = [&](const std::string& path, const Response& stat) {
    if (stat.error != 0) return session.report_error(path, stat.error);
    session.print_line(arguments.is_json ? format_attributes_json("path", path, stat.attributes)
                                         : format_attributes(path, stat.attributes));
  };
  execute_on_paths(session, arguments.paths, {.flags = arguments.flags}, print_attributes);
}

// Adds the entries of the directory `path`, or the one entry of any other file. Returns an errno
// value.
int read_listing(ClientSession& session, const std::string& path, bool with_attributes,
                 SortedListing& listing, Handle& handle) {
  listing = {};
  const Location location{{}, path};
  const Response own =
      session.execute_request({.location = location, .flags = kSkipDirectoryTimes});
  if (own.error != 0) return own.error;
  const Response target =
      S_ISLNK(own.attributes.mode) && !with_attributes
          ? session.execute_request(
                {.location = location, .flags = kSkipDirectoryTimes | kFollowSymlink})
          : own;
  if (target.error != 0 && !is_dangling_symlink_error(target.error)) return target.error;
  if (!S_ISDIR(target.attributes.mode)) {
    listing.add_entries({{.name = path, .attributes = own.attributes}});
    return 0;
  }
  handle = target.handle;
  return read_all_pages(
      {.operation = Operation::kReaddir,
       .location = {target.handle, {}},
       .flags = with_attributes ? kWithAttributes : 0U,
       .credentials = session.get_credentials()},
      std::bind_front(&BlockingClient::execute_requests, &session.get_client()),
      [&](std::vector<DirectoryEntry>& page, uint64_t) { listing.add_entries(page); });
}

void print_listing_json(ClientSession& session, const std::string& path,
                        const SortedListing& listing) {
  session.print_text(begin_json_object("path", path) + R"(,"entries":[)");
  std::string_view separator;
  listing.visit_entries([&](const DirectoryEntry& entry) {
    session.print_text(std::exchange(separator, ","));
    session.print_text(entry.attributes
                           ? format_attributes_json("name", entry.name, *entry.attributes)
                           : begin_json_object("name", entry.name) + "}");
  });
  session.print_line("]}");
}

void run_ls(ClientSession& session, const FsArguments& arguments) {
  for (const std::string& path :
       arguments.paths.empty() ? std::vector<std::string>{"/"} : arguments.paths) {
    SortedListing listing;
    if (const int error = retry_stale_listing([&](Handle& handle) {
          return read_listing(session, path, arguments.is_long || arguments.is_json, listing,
                              handle);
        })) {
      session.report_error(path, error);
    } else if (arguments.is_json) {
      print_listing_json(session, path, listing);
    } else {
      if (arguments.paths.size() > 1) session.print_line(format_name(path) + ":");
      listing.visit_entries([&](const DirectoryEntry& entry) {
        session.print_line(arguments.is_long ? format_long_entry(entry) : format_name(entry.name));
      });
    }
  }
}

void run_readlink(ClientSession& session, const FsArguments& arguments) {
  const auto print_target = [&](const std::string& path, const Response& link) {
    if (link.error != 0) return session.report_error(path, link.error);
    ReportJson object;
    set_bytes_field(object, "path", path);
    set_bytes_field(object, "target", link.value);
    session.print_line(arguments.is_json ? format_json(object) : format_name(link.value));
  };
  execute_on_paths(session, arguments.paths, {Operation::kReadlink}, print_target);
}

}  // namespace

void add_fs_read_commands(const FsCommands& commands) {
  FsArguments& arguments = *commands.arguments;
  CLI::App* stat = commands.add_report("stat", "Show attributes", run_stat);
  stat->add_option("PATH", arguments.paths)->check(check_absolute_path)->required();
  add_request_flag(*stat, arguments, "-L,--dereference", kFollowSymlink, "Follow a final symlink");

  CLI::App* ls = commands.add_report("ls", "List directories, sorted by name", run_ls);
  ls->add_option("PATH", arguments.paths, "Default: /")->check(check_absolute_path);
  ls->add_flag("-l,--long", arguments.is_long, "Show attributes");

  CLI::App* readlink = commands.add_report("readlink", "Show symlink targets", run_readlink);
  readlink->add_option("PATH", arguments.paths)->check(check_absolute_path)->required();
}

}  // namespace canopy
