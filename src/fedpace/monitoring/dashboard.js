// Replaces the page's data in place, which keeps the scroll position and what the operator types,
// and counts the age of that data, which a frozen node could not report itself.
const REFRESH_MILLISECONDS = 5000;
const TIMEOUT_MILLISECONDS = 8000;
const STALE_MILLISECONDS = 15000;
let loadTime = Date.now();

async function refreshPage() {
  try {
    // A request may not repeat the user name and password of the page's address.
    const url = location.origin + location.pathname + location.search;
    const response = await fetch(url, { signal: AbortSignal.timeout(TIMEOUT_MILLISECONDS) });
    document.body.classList.toggle("refused", [401, 403].includes(response.status));
    if (response.ok) {
      const page = new DOMParser().parseFromString(await response.text(), "text/html");
      for (const current of document.querySelectorAll("[data-live]")) {
        replaceElement(current, page.getElementById(current.id));
      }
      loadTime = Date.now();
    }
  } catch {
    // showAge reports the failure, once the data is old.
  }
  showAge();
  setTimeout(refreshPage, REFRESH_MILLISECONDS);
}

function replaceElement(current, next) {
  for (const details of current.querySelectorAll("details[open]")) {
    next.querySelector(`#${details.id}`)?.setAttribute("open", "");
  }
  // An unchanged element keeps its text selection and its focus.
  if (!current.isEqualNode(next)) current.replaceChildren(...next.childNodes);
}

function showAge() {
  const milliseconds = Date.now() - loadTime;
  document.body.classList.toggle("stale", milliseconds >= STALE_MILLISECONDS);
  for (const element of document.querySelectorAll("[data-age]")) {
    const seconds = Number(element.dataset.age) + milliseconds / 1000;
    element.textContent = `${Math.floor(seconds).toLocaleString("en")} s`;
  }
}

setInterval(showAge, 1000);
setTimeout(refreshPage, REFRESH_MILLISECONDS);
