// Threads that share a job. The job never waits for a thread that has not begun it.
#pragma once

#include <atomic>
#include <condition_variable>
#include <cstddef>
#include <exception>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace meshtime::lab {

class Crew {
 public:
  /// The caller is one of the `size` threads.
  explicit Crew(std::size_t size) : size_(size) {}
  ~Crew() { dismiss(); }
  Crew(const Crew&) = delete;
  Crew& operator=(const Crew&) = delete;

  [[nodiscard]] std::size_t size() const { return size_; }
  /// Ends the other threads, until the next job.
  void dismiss();
  /// Calls `job(0)` here, and `job(n)` on each thread n < `hands` that wakes before that returns. So `job`
  /// must return only when no work is left to claim. Waits for them all, and rethrows an exception.
  void share(std::size_t hands, const std::function<void(std::size_t)>& job);
  /// Calls `job` once for each number below `count`.
  void for_each(std::size_t hands, std::size_t count, const std::function<void(std::size_t)>& job);

 private:
  void serve(std::size_t hand);
  void attempt(const std::function<void(std::size_t)>& job, std::size_t hand);

  std::size_t size_;
  std::mutex mutex_;
  std::condition_variable wake_;
  std::condition_variable idle_;
  const std::function<void(std::size_t)>* job_ = nullptr;
  std::size_t hands_ = 0;
  std::size_t jobs_begun_ = 0;
  std::size_t busy_ = 0;
  bool closing_ = false;
  std::exception_ptr failure_;
  std::vector<std::thread> threads_;
};

}  // namespace meshtime::lab
