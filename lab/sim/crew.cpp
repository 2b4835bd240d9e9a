#include "lab/sim/crew.h"

#include <algorithm>
#include <utility>

namespace meshtime::lab {

void Crew::dismiss() {
  {
    const std::lock_guard lock(mutex_);
    closing_ = true;
  }
  wake_.notify_all();
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
  closing_ = false;
}

void Crew::attempt(const std::function<void(std::size_t)>& job, std::size_t hand) {
  try {
    job(hand);
  } catch (...) {
    const std::lock_guard lock(mutex_);
    if (!failure_) failure_ = std::current_exception();
  }
}

void Crew::serve(std::size_t hand) {
  std::unique_lock lock(mutex_);
  for (std::size_t seen = 0;;) {
    wake_.wait(lock, [&] { return closing_ || (job_ != nullptr && jobs_begun_ != seen && hand < hands_); });
    if (closing_) return;
    seen = jobs_begun_;
    const std::function<void(std::size_t)>& job = *job_;
    ++busy_;
    lock.unlock();
    attempt(job, hand);
    lock.lock();
    if (--busy_ == 0) idle_.notify_one();
  }
}

void Crew::share(std::size_t hands, const std::function<void(std::size_t)>& job) {
  if (hands <= 1) return job(0);
  for (std::size_t hand = threads_.size() + 1; hand < size_; ++hand)
    threads_.emplace_back([this, hand] { serve(hand); });
  std::unique_lock lock(mutex_);
  job_ = &job;
  hands_ = hands;
  ++jobs_begun_;
  lock.unlock();
  wake_.notify_all();
  attempt(job, 0);
  lock.lock();
  job_ = nullptr;
  idle_.wait(lock, [&] { return busy_ == 0; });
  if (failure_) std::rethrow_exception(std::exchange(failure_, nullptr));
}

void Crew::for_each(std::size_t hands, std::size_t count, const std::function<void(std::size_t)>& job) {
  std::atomic<std::size_t> claimed = 0;
  share(hands, [&](std::size_t /*hand*/) {
    for (std::size_t item = claimed++; item < count; item = claimed++) job(item);
  });
}

}  // namespace meshtime::lab
