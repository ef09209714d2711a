import { getElement, setMessage, setText } from "./dom.js";

const tokenKey = "quorlog-token";
const refusalKey = "quorlog-refusal";
const signOutKey = "quorlog-sign-out";

export function getToken() {
  return sessionStorage.getItem(tokenKey);
}

// discardSession hides the data at once. The caller then loads the page again, which discards the data and the requests in flight.
function discardSession() {
  sessionStorage.removeItem(tokenKey);
  document.body.hidden = true;
}

// requestSignIn handles the refusal of a request that had token, which is null before the first sign-in.
export function requestSignIn(token, refusal) {
  if (token || !document.querySelector("main").hidden) {
    sessionStorage.setItem(refusalKey, refusal);
    discardSession();
    location.reload();
    return;
  }
  setText("summary", "Sign in");
  getElement("outage").hidden = true;
  getElement("sign-in").hidden = false;
  getElement("token").focus();
}

export function isSignedOut() {
  return document.body.hidden || !getElement("sign-in").hidden;
}

export function initializeSession() {
  // The back/forward cache keeps this document, while another one in the tab can end the session.
  window.addEventListener("pagehide", () => { document.body.hidden = true; });
  window.addEventListener("pageshow", (event) => event.persisted && location.reload());
  getElement("sign-out-note").hidden = !sessionStorage.getItem(signOutKey);
  sessionStorage.removeItem(signOutKey);
  const refusal = sessionStorage.getItem(refusalKey);
  sessionStorage.removeItem(refusalKey);
  setMessage("sign-in-error", refusal ? `Not signed in: ${refusal}` : "");
  getElement("sign-in").addEventListener("submit", (event) => {
    event.preventDefault();
    sessionStorage.setItem(tokenKey, getElement("token").value.trim());
    event.target.reset();
    location.reload();
  });
  getElement("sign-out").hidden = !getToken();
  getElement("sign-out").addEventListener("click", () => {
    discardSession();
    sessionStorage.setItem(signOutKey, "true");
    history.replaceState(null, "", "./");
    location.reload();
  });
}
