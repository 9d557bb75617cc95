// A view of a changing StateStore as it was at one instant.
#pragma once

#include "model/admin_messages.h"
#include "storage/state_store.h"

namespace canopy {

// Holds the old value of each record that has changed since construction and has yet to be read.
class BeforeImages {
 public:
  explicit BeforeImages(const StateStore& state) : state_(state) {}

  // Call before `mutation` is applied to the state.
  void save_records(const StoreMutation& mutation);
  // Advances the cursor to `cursor`, which must not precede it, and reads from there.
  RecordPage read_page(const CutCursor& cursor, size_t record_limit);

  const CutCursor& get_cursor() const { return cursor_; }
  size_t get_byte_count() const { return byte_count_; }
  // Frees up to `limit` images, and returns whether none remains. Invalidates the view.
  bool discard_images(uint64_t limit) { return images_.discard_records(limit); }

 private:
  void advance_cursor(const CutCursor& cursor);

  const StateStore& state_;
  StateStore images_;  // The empty value stands for an absent record.
  CutCursor cursor_;
  size_t byte_count_ = 0;
};

}  // namespace canopy
