// Load that a shard has admitted and that its measurements may not show yet.
#pragma once

#include <deque>

#include "balancer/balancer_messages.h"

namespace canopy {

class Reservations {
 public:
  struct Reservation {
    Nanoseconds expiry_ns = 0;  // Not before that of any earlier reservation.
    uint64_t access_rate = 0;
    uint64_t record_count = 0;
    uint64_t trash_bytes = 0;
  };

  void add_reservation(const Reservation& reservation) { reservations_.push_back(reservation); }

  // Returns `load` plus the reservations that have not expired.
  LoadReport add_reserved_load(LoadReport load, Nanoseconds now_ns) {
    while (!reservations_.empty() && reservations_.front().expiry_ns <= now_ns)
      reservations_.pop_front();
    for (const Reservation& reservation : reservations_) {
      load.process_rate += reservation.access_rate;
      load.record_count += reservation.record_count;
    }
    return load;
  }

  // Of the reservations that add_reserved_load has not found expired.
  uint64_t sum_trash_bytes() const {
    uint64_t byte_count = 0;
    for (const Reservation& reservation : reservations_) byte_count += reservation.trash_bytes;
    return byte_count;
  }

 private:
  std::deque<Reservation> reservations_;
};

}  // namespace canopy
