#pragma once

#include <initializer_list>

#include "sim/world/random.h"

namespace capfs::sim {

template <typename T>
T select_one(Random& random, std::initializer_list<T> values) {
  return values.begin()[random.generate_below(values.size())];
}

}  // namespace capfs::sim
