// The tree queries of canopy/canopy.h.
#include <cstdio>

#include "client/c_client.h"

struct CanopySearch {
  canopy::Search search;
  bool sums_usage = false;
  pid_t pid = getpid();
  std::vector<canopy::FoundEntry> entry_owners;
  std::vector<CanopyFoundEntry> entries;
  canopy::TreeUsage usage;
  std::vector<CanopyUsageRow> rows;
  CanopySearchPage page = {};
};

namespace canopy {
namespace {

static_assert(kCanopyByDirectory == static_cast<int>(UsageGrouping::kDirectory));

template <typename T>
std::optional<T> select_value(const CanopyQuery& query, CanopyQueryFlag flag, T value) {
  return (query.flags & flag) != 0 ? std::optional(value) : std::nullopt;
}

Search start_search(const Client& client, const CanopyQuery& query) {
  if (query.flags >= 2 * kCanopyQueryUsage || query.grouping > kCanopyByDirectory)
    throw std::invalid_argument("the query has an unknown flag or grouping");
  const FindOptions options{{select_value(query, kCanopyQueryUid, query.uid),
                             select_value(query, kCanopyQueryGid, query.gid), query.type_mask,
                             copy_string(query.name_glob),
                             select_value(query, kCanopyQueryLargerThan, query.larger_than_bytes),
                             select_value(query, kCanopyQueryOlderThan, query.older_than_ns),
                             select_value(query, kCanopyQueryChangedSince, query.changed_since_ns)},
                            (query.flags & kCanopyQueryAttributes) != 0,
                            (query.flags & kCanopyQueryDelete) != 0};
  if ((query.flags & kCanopyQueryUsage) == 0)
    return client.find_entries(copy_string(query.path), options);
  if (options.removes_matches)
    throw std::invalid_argument("kCanopyQueryUsage excludes kCanopyQueryDelete");
  return client.start_usage_search(copy_string(query.path), options.filter,
                                   static_cast<UsageGrouping>(query.grouping));
}

CanopyUsageRow convert_row(const UsageRow& row) {
  return {row.key, row.path.c_str(), row.file_count, row.directory_count, row.byte_count};
}

void read_page(CanopySearch& state) {
  state.entry_owners = state.search.read_entries();
  state.entries.clear();
  for (const FoundEntry& entry : state.entry_owners)
    state.entries.push_back(
        {entry.path.c_str(), entry.error, convert_attributes(entry.attributes)});
  if (state.search.is_finished() && std::exchange(state.sums_usage, false)) {
    state.usage = state.search.take_usage();
    for (const UsageRow& row : state.usage.rows) state.rows.push_back(convert_row(row));
  }
  state.page = {
      state.entries.data(),       state.entries.size(),           state.search.get_examined_count(),
      state.search.is_finished(), convert_row(state.usage.total), state.rows.data(),
      state.rows.size()};
}

}  // namespace
}  // namespace canopy

CanopySearch* canopy_start_search(CanopyClient* client, const CanopyQuery* query, char* error,
                                  size_t error_size) {
  try {
    return new CanopySearch{canopy::start_search(client->client, *query),
                            (query->flags & kCanopyQueryUsage) != 0, client->pid};
  } catch (const std::invalid_argument& exception) {
    std::snprintf(error, error_size, "%s", exception.what());
    return canopy::report_error(EINVAL);
  } catch (const std::bad_alloc& exception) {
    std::snprintf(error, error_size, "%s", exception.what());
    return canopy::report_error(ENOMEM);
  }
}

const CanopySearchPage* canopy_read_search(CanopySearch* search) {
  if (search->pid != getpid()) return canopy::report_error(ENOTCONN);
  try {
    canopy::read_page(*search);
    return &search->page;
  } catch (const std::bad_alloc&) {
    return canopy::report_error(ENOMEM);
  } catch (const std::runtime_error&) {
    return canopy::report_error(EPROTO);
  }
}

void canopy_end_search(CanopySearch* search) {
  if (search != nullptr && search->pid == getpid()) delete search;
}
