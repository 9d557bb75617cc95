// Random changes to bytes, and to the fields of encodable values.
#pragma once

#include "base/codec.h"
#include "simulation/random.h"

namespace canopy::fuzz {

// A byte string that usually holds an encoded T, so that both kinds of change apply to it.
template <typename T>
struct Encoded {
  using Value = T;
  std::string bytes;
};

template <typename Self>
requires kIsInstanceOf<std::remove_const_t<Self>, Encoded>
auto tie_fields(Self& encoded) { return std::tie(encoded.bytes); }

class Mutator {
 public:
  explicit Mutator(uint64_t seed) : random_(seed) {}

  simulation::Random& get_random() { return random_; }

  void mutate_bytes(std::string& bytes);

  // Changes one field if `bytes` is an encoded T, which mostly leaves it decodable.
  template <typename T>
  void mutate_encoded(std::string& bytes) {
    if (random_.draw_percent(8)) return mutate_bytes(bytes);
    try {
      auto value = decode<T>(bytes);
      mutate_value(value);
      bytes = encode(value);
    } catch (const DecodeError&) {
      mutate_bytes(bytes);
    }
  }

 private:
  uint64_t mutate_integer(uint64_t value);

  template <typename T>
  void mutate_value(T& value) {
    if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
      value = static_cast<T>(mutate_integer(static_cast<uint64_t>(value)));
    } else if constexpr (std::is_same_v<T, std::string>) {
      mutate_bytes(value);
    } else if constexpr (std::is_same_v<T, std::string_view>) {
      mutate_bytes(viewed_bytes_ = value);
      value = viewed_bytes_;
    } else if constexpr (kIsInstanceOf<T, Encoded>) {
      mutate_encoded<typename T::Value>(value.bytes);
    } else if constexpr (kIsInstanceOf<T, std::vector>) {
      mutate_vector(value);
    } else if constexpr (kIsInstanceOf<T, std::optional>) {
      if (value && random_.draw_percent(20)) return value.reset();
      mutate_value(value ? *value : value.emplace());
    } else if constexpr (kIsInstanceOf<T, NumberedVariant>) {
      std::visit([this](auto& alternative) { this->mutate_value(alternative); }, value);
    } else if constexpr (!std::is_empty_v<T>) {
      const auto mutate_one_field = [this](auto&... fields) {
        int index = random_.draw_index<int>(sizeof...(fields));
        ((index-- == 0 ? this->mutate_value(fields) : void()), ...);
      };
      std::apply(mutate_one_field, tie_fields(value));
    }
  }

  template <typename T>
  void mutate_vector(std::vector<T>& elements) {
    if (elements.empty()) return mutate_value(elements.emplace_back());
    const auto draw_iterator = [&] {
      return elements.begin() + random_.draw_index(elements.size());
    };
    const auto element = draw_iterator();
    switch (random_.draw_index(12)) {
      case 0:
        elements.erase(element);
        break;
      case 1:
        std::iter_swap(element, draw_iterator());
        break;
      case 2:
        elements.insert(draw_iterator(), T(*element));
        break;
      case 3:
      case 4:
        mutate_value(*elements.insert(element + 1, T(*element)));
        break;
      default:
        mutate_value(*element);
    }
  }

  simulation::Random random_;
  std::string viewed_bytes_;  // The last std::string_view field that was changed.
};

}  // namespace canopy::fuzz
