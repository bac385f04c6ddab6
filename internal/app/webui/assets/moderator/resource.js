// Responses that are tied to their request.

/**
 * Holds a response only while the page still asks for it. So nothing that was loaded for another
 * case, sender, search or page is ever rendered, whichever call is slow or fails.
 * @template Request, Response
 */
export class Resource {
  /** @type {{key: string, response: Response} | null} */
  #loaded = null;
  #getRequest;
  #fetchResponse;

  /**
   * @param {() => Request | undefined} getRequest It returns undefined if nothing is needed.
   * @param {(request: Request) => Promise<Response>} fetchResponse
   */
  constructor(getRequest, fetchResponse) {
    this.#getRequest = getRequest;
    this.#fetchResponse = fetchResponse;
  }

  get response() {
    return this.#loaded?.key === JSON.stringify(this.#getRequest()) ? this.#loaded?.response : undefined;
  }

  async loadResponse() {
    const request = this.#getRequest();
    this.#loaded = request === undefined ? null : { key: JSON.stringify(request), response: await this.#fetchResponse(request) };
  }
}
