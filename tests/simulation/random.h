// Pseudorandom numbers that are the same for a seed on every platform.
#pragma once

#include <cmath>
#include <cstdint>
#include <initializer_list>
#include <iterator>
#include <random>

namespace canopy::simulation {

class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t draw_seed() { return engine_(); }
  // Uniform in [0, count).
  template <typename Integer>
  Integer draw_index(Integer count) {
    return static_cast<Integer>(engine_() % static_cast<uint64_t>(count));
  }
  // Uniform in [minimum, maximum].
  int64_t draw_between(int64_t minimum, int64_t maximum) {
    return minimum + draw_index(maximum - minimum + 1);
  }
  // In [minimum, maximum], each power of two about equally likely. Requires minimum > 0.
  int64_t draw_log_uniform(int64_t minimum, int64_t maximum) {
    const int64_t lower = minimum << draw_index(std::ilogb(maximum / minimum) + 1);
    return draw_between(lower, std::min(maximum, 2 * lower));
  }
  // May differ between platforms in its last digit.
  int64_t draw_exponential(int64_t mean) {
    return std::llround(-std::log1p((engine_() >> 11) * -0x1p-53) * mean);
  }
  bool draw_percent(uint32_t percent) { return draw_index(100U) < percent; }

  template <typename Container>
  auto& draw_element(Container& elements) {
    return *std::next(std::begin(elements), draw_index(std::ssize(elements)));
  }
  template <typename T>
  T draw_element(std::initializer_list<T> elements) {
    return elements.begin()[draw_index(elements.size())];
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace canopy::simulation
