// The records that file creations write.
#pragma once

#include <fmt/core.h>

#include <random>
#include <vector>

#include "storage/logged_store.h"

namespace canopy {

struct CreateKeys {
  std::string entry;
  std::string retry;

  std::string_view get_directory() const { return get_placement(entry); }
};

// Names have 24 bytes. Directory N is /projects/P/work/J/N, with 1,000 directories per J and 100 J
// per P.
class CreateGenerator {
 public:
  static constexpr uint64_t kFilesPerDirectory = 10;

  static std::string make_placement(uint64_t directory) {
    std::string placement;
    append_predicted_step(placement, "projects");
    append_predicted_step(placement, make_name(directory / 100'000));
    append_predicted_step(placement, "work");
    append_predicted_step(placement, make_name(directory / 1000));
    append_predicted_step(placement, make_name(directory));
    return placement;
  }

  // Adds the directories from 0 on, each with its entry, its time and kFilesPerDirectory files.
  void populate_store(StateStore& store, uint64_t file_count) {
    for (uint64_t directory = 0; directory < file_count / kFilesPerDirectory; ++directory) {
      const std::string placement = make_placement(directory);
      const std::string parent = placement.substr(0, placement.size() - kStepSize);
      store.put_record(Table::kEntry, make_entry_key(parent, make_name(directory)), large_value_);
      store.put_record(Table::kDirectoryTime, placement, time_value_);
      for (uint64_t count = 0; count < kFilesPerDirectory; ++count) {
        store.put_record(Table::kEntry, make_entry_key(placement, make_name(random_())),
                         file_value_);
      }
    }
  }

  // Creations by random clients in random directories of the given interval.
  std::vector<CreateKeys> draw_creates(size_t count, uint64_t first_directory,
                                       uint64_t directory_count, uint64_t client_count) {
    std::vector<CreateKeys> creates(count);
    for (CreateKeys& keys : creates) {
      const std::string placement = make_placement(first_directory + random_() % directory_count);
      keys = {make_entry_key(placement, make_name(random_())),
              fmt::format("{:12}", random_() % client_count)};
    }
    return creates;
  }

  // The five lookups and three writes of a primary. Returns the number of records found.
  int execute_create(LoggedStore& store, const CreateKeys& keys) const {
    const StateStore& state = store.get_state();
    int found_count = state.find_value(Table::kRetry, keys.retry) ? 1 : 0;
    for (const Table table : {Table::kLock, Table::kEntry, Table::kSharers}) {
      found_count += state.find_value(table, keys.entry) ? 1 : 0;
    }
    store.put_record(Table::kEntry, keys.entry, file_value_);
    found_count += state.find_value(Table::kDirectoryTime, keys.get_directory()) ? 1 : 0;
    store.put_record(Table::kDirectoryTime, keys.get_directory(), time_value_);
    store.put_record(Table::kRetry, keys.retry, large_value_);
    return found_count;
  }

  std::string make_redo(const std::vector<CreateKeys>& creates) const {
    MutationBatch batch;
    for (const CreateKeys& keys : creates) {
      batch.add_put(Table::kEntry, keys.entry, file_value_);
      batch.add_put(Table::kDirectoryTime, keys.get_directory(), time_value_);
      batch.add_put(Table::kRetry, keys.retry, large_value_);
    }
    return batch.take_bytes();
  }

 private:
  static std::string make_name(uint64_t number) { return fmt::format("{:024x}", number); }

  std::mt19937_64 random_;
  std::string file_value_ = std::string(28, 'f');
  std::string time_value_ = std::string(8, 't');
  std::string large_value_ = std::string(150, 'd');  // A directory's or a retry record.
};

}  // namespace canopy
