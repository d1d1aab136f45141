#pragma once

// A fingerprint of all that the nodes of a simulation send and publish. Two builds that give the
// same digest for a scenario behaved alike in it.

#include <sodium/crypto_generichash.h>

#include <string>

#include "common/wire/codec.h"

namespace sc::lab {

class Digest {
 public:
  Digest();

  template <class... T>
  void add(const T&... values) {
    encoded_.clear();
    Encoder{encoded_}(values...);
    crypto_generichash_update(&state_, encoded_.data(), encoded_.size());
  }
  std::string hex() const;

 private:
  crypto_generichash_state state_{};
  Bytes encoded_;
};

}  // namespace sc::lab
