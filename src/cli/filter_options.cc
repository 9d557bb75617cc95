#include "cli/filter_options.h"

#include <fmt/core.h>

#include "bench/tsv_file.h"
#include "client/filter_text.h"
#include "model/glob.h"

namespace canopy {

void add_filter_options(CLI::App& command, EntryFilter& filter) {
  const auto add_option = [&](const std::string& name, const char* type_name,
                              const char* description,
                              const std::function<void(const std::string&)>& store) {
    const auto parse = [name, store](const std::string& text) {
      try {
        store(text);
      } catch (const std::invalid_argument& error) {
        throw CLI::ValidationError(name,
                                   fmt::format(R"("{}": {})", escape_text(text), error.what()));
      }
    };
    command.add_option_function<std::string>(name, parse, description)->type_name(type_name);
  };
  add_option("--uid", "UID", "Only entries of this user",
             [&filter](const std::string& text) { filter.uid = parse_owner_id(text); });
  add_option("--gid", "GID", "Only entries of this group",
             [&filter](const std::string& text) { filter.gid = parse_owner_id(text); });
  add_option("--type", "TYPES", "Only these of f, d, l, p, s, c and b, such as f,l",
             [&filter](const std::string& text) { filter.type_mask = parse_type_mask(text); });
  add_option("--name", "GLOB", "Only names that match, such as '*.bam'",
             [&filter](const std::string& text) {
               std::ignore = Glob(text);
               filter.name_glob = text;
             });
  add_option(
      "--larger-than", "SIZE", "Only larger entries, such as 4096, 10M or 2GiB",
      [&filter](const std::string& text) { filter.larger_than_bytes = parse_byte_size(text); });
  add_option("--older-than", "DURATION", "Only entries with an older mtime, such as 12h or 30d",
             [&filter](const std::string& text) { filter.older_than_ns = parse_age(text); });
  add_option("--changed-since", "TIME",
             "Only entries with this ctime or a later one: 2027-01-31 (UTC), "
             "2027-01-31T08:00:00+01:00 or @SECONDS",
             [&filter](const std::string& text) { filter.changed_since_ns = parse_time(text); });
}

}  // namespace canopy
